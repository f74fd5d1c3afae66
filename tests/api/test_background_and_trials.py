"""Background jobs and trials, on real nodes."""

import time
from collections import Counter

import pytest
from msgspec.structs import replace
from support.held_server import held_cluster
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client, InvalidRequest, Step
from keelhaul.config.load import load_config
from keelhaul.jobs.trials import Trial
from keelhaul.local.layout import write_config
from keelhaul.sim.load.run import LoadPlan, run_load

STEP = Step("Think.", max_tokens=10)


def test_background_jobs_give_way_and_outlive_their_leader(tmp_path):
    with held_cluster(tmp_path, 3, slots=2) as (cluster, server), Client(cluster.urls) as client:
        options = {"priority": "background", "workflow": "essay"}
        jobs = [client.submit(f"Essay {n}", [STEP], **options) for n in range(60)]
        eventually(lambda: len(server.prompts) == 2)
        normal = client.submit("Student", [STEP])
        eventually(lambda: any("Student" in prompt for prompt in server.prompts), 5)
        assert (jobs[0].priority, normal.priority, normal.trial) == ("background", "normal", None)
        assert client.cancel(jobs.pop().id).error.code == "cancelled"
        is_open = client.submit("Agent", [STEP], open=True, priority="background")
        client.append(is_open, [STEP], close=True)
        cluster.kill(next(n.name for n in client.status().nodes if n.load.shards_led))
        server.released.set()
        ended = [client.wait(job.id, timeout_s=40) for job in (*jobs, is_open, normal)]
        assert {(job.status, job.steps[-1].attempts) for job in ended} == {("completed", 1)}
        client.feedback(jobs[0].id, correct=True)
        # Feedback is promised to show within 5 s, since a node reads an ended job by itself.
        due_at = time.monotonic() + 5
        for name in cluster.running():
            with Client([cluster.urls[cluster.names.index(name)]]) as node:
                eventually(lambda: node.get(jobs[0].id).correct is True, 5)
        assert time.monotonic() < due_at
        assert [(row.ended, row.labelled) for row in client.report().rows] == [(1, 0)]
        assert len(client.ended().jobs) == 62
        assert len(client.jobs(workflow="essay", limit=100).jobs) == 60
        with pytest.raises(InvalidRequest, match="priority"):
            client.submit("Why?", [STEP], priority="low")


def test_a_trials_jobs_follow_its_split_and_are_reported_apart(tmp_path):
    settings = {"trials": (Trial("old", 0.5, {"medium": 1}),)}
    with (
        running_cluster(tmp_path, nodes=1, settings=settings) as (cluster, _),
        Client(cluster.urls) as client,
    ):

        def submit(number):
            return client.submit(f"Why {number}?", [STEP, STEP], idempotency_key=str(number))

        jobs = [client.wait(job.id) for job in [submit(n) for n in range(60)]]
        counts = Counter(job.trial for job in jobs)
        assert 10 < counts["old"] < 50
        assert {(s.model, s.attempts) for j in jobs if j.trial for s in j.steps} == {("medium", 1)}
        assert {row.name: row.ended for row in client.report(by="trial").rows} == counts
        config = tmp_path / "keelhaul.toml"
        write_config(config, replace(load_config(config), trials=(Trial("new", 1, {"small": 1}),)))
        cluster.reload()
        eventually(lambda: submit(time.monotonic()).trial == "new")
        assert [submit(n).trial for n in range(60)] == [job.trial for job in jobs]


def test_the_load_generator_follows_the_feed_and_its_labels_match_the_report(tmp_path):
    settings = {"trials": (Trial("old", 0.3, {"small": 1}),)}
    with running_cluster(tmp_path, nodes=1, speed=50, settings=settings) as (cluster, _):
        plan = LoadPlan(urls=cluster.urls, jobs_per_s=20, duration_s=2, speed=50, stretch=0.1)
        plan = replace(plan, follow="feed", labelled=0.5)
        normal, background = run_load(plan), run_load(replace(plan, background=True))
        with Client(cluster.urls) as client:
            rows = client.report(by="trial").rows
    assert normal.kept_promises and background.kept_promises
    assert background.total.completed == background.total.offered > 20
    assert {row.name or "": (row.ended, row.labelled, row.correct) for row in rows} == {
        trial: (counts["ended"], counts.get("labelled", 0), counts.get("correct", 0))
        for trial, counts in normal.trials.items()
    }
