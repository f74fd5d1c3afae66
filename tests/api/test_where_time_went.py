"""A job's timing, on real nodes whose one server has one slot."""

import time
from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st
from support.machines import machines_in, unique_answer
from support.scripted_server import reply
from support.waiting import within

from keelhaul.client import Client, NotFound, Step
from keelhaul.config.schema import Cluster, Key
from keelhaul.jobs.spans import ACTIVITIES, Span, flattened

KEYS = Key("operator"), Key("acme", "acme"), Key("birch", "birch")
SETTINGS = {
    "models": {"large": {"slots": 1}},
    "keys": KEYS,
    "cluster": Cluster("s" * 16, workers=1),
}


def answer(body):
    if "Refuse." in str(body):
        return [0.7, *reply(400, {"error": {"message": "No."}})]
    return (
        reply(500, {"error": {"message": "hunter2"}})
        if "Break." in str(body)
        else unique_answer(body)
    )


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    with machines_in(tmp_path_factory.mktemp("timing"), 3, answer=answer, **SETTINGS) as started:
        started.token = "operator"
        yield started


@pytest.fixture
def client(machines):
    with Client(machines.url(machines.follower()), key="acme") as opened:
        yield opened


def checked(client, job):
    timing = client.timing(job.id)
    assert sum(timing.parts.values()) == pytest.approx(timing.total_s)
    assert all(first.to_s == second.from_s for first, second in pairwise(timing.spans))
    assert job.duration_s in (None, timing.total_s)
    return timing


def ended(client, job):
    assert within(30, lambda: client.get(job.id).duration_s is not None)
    return client.get(job.id)


def test_a_job_that_waits_for_a_full_model_says_so_before_and_after_its_time_out(machines, client):
    holder = client.submit("x", [Step("Take 9 s.")])
    assert within(10, lambda: "running" in checked(client, holder).parts)
    job = client.submit("y", [Step("Answer.")], timeout_s=4, deadline_s=1)
    time.sleep(1.5)
    so_far = checked(client, job)
    assert so_far.parts["queued"] > 1 and so_far.late_s > 0.4
    job = ended(client, job)
    assert job.error.code == "timed_out" and checked(client, job).parts["queued"] > 3
    told = machines.run("explain", job.id, "--url", machines.url("n1"), "--key", "acme").stdout
    assert told.count("waiting for a slot") == 2
    span = max(checked(client, ended(client, holder)).spans, key=lambda s: s.to_s - s.from_s)
    assert (span.activity, span.step, span.model) == ("running", 0, "large")
    with Client(machines.url("n1"), key="birch") as other, pytest.raises(NotFound):
        other.timing(job.id)


def test_an_open_jobs_waits_are_its_clients(client):
    job = client.wait(client.submit("x", [Step("Answer.")], open=True).id)
    time.sleep(0.6)
    assert checked(client, job).parts["client"] >= 0.6
    client.append(job, [Step("Take 1 s.")], close=True)
    timing = checked(client, ended(client, job))
    assert timing.parts["client"] >= 0.6 and timing.parts["running"] >= 1
    assert timing.spans[0].activity != "client"


def test_a_job_that_its_executor_fails_keeps_its_attempts(client):
    job = ended(client, client.submit("x", [Step("Refuse.")]))
    parts = checked(client, job).parts
    assert job.error.code == "rejected" and parts["failed"] >= 0.7 and "unknown" not in parts


def test_failed_attempts_show_and_a_tenant_is_not_told_the_servers_words(client):
    job = client.submit("x", [Step("Break.")], timeout_s=5)
    assert (obstacle := within(5, lambda: checked(client, job).obstacle))
    assert "Model large said" in obstacle and "hunter2" not in obstacle
    assert checked(client, ended(client, job)).parts["failed"] > 0


def test_time_lost_to_a_restart_is_an_interruption(tmp_path):
    with machines_in(tmp_path, 1) as machines, Client(machines.url("n1")) as client:
        job = client.submit("x", [Step("Take 4 s.")])
        time.sleep(3)
        machines.kill("n1")
        machines.start("n1")
        parts = checked(client, ended(client, job)).parts
        assert parts["interrupted"] > 1.5 and parts["running"] >= 4


TIMES = st.integers(-2, 12).map(float)


@given(st.lists(st.builds(Span, st.sampled_from(ACTIVITIES), TIMES, TIMES), max_size=8))
def test_each_moment_counts_once_for_the_first_activity_that_covers_it(spans):
    flat = flattened(spans, 10.0)
    for moment in (second + 0.5 for second in range(-2, 12)):
        before, after = (
            [s.activity for s in each if s.from_s < moment < s.to_s] for each in (spans, flat)
        )
        assert after == (sorted(before, key=ACTIVITIES.index)[:1] if 0 < moment < 10 else [])
