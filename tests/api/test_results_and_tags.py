"""The feed of ended jobs, feedback, reports and tags, on real nodes."""

import json
import shutil
import sys
import time
from collections import Counter
from itertools import cycle

import pytest
from click.testing import CliRunner
from support.local_cluster import eventually, running_cluster

from keelhaul.cli import main
from keelhaul.client import Client, Denied, InvalidRequest, NotFound, Step
from keelhaul.config.schema import Cluster, Key
from keelhaul.local.fetch import fetch

# Jobs leave memory for the archive within a second, and tags are worked through in several pages.
NODE = """
from keelhaul.api import tags
from keelhaul.cli import main
from keelhaul.disk import archiver
from keelhaul.consensus import replica

archiver._STORE_EVERY_S, archiver._ROUND_S = 0, 0.2
replica.Limits = lambda made=replica.Limits, **given: made(**given, tail_s=0.3)
tags._PAGE_JOBS, tags._JOBS_AT_ONCE = 4, 2
main()
"""
TENANTS = ("feed", "other", "report", "tags", "lists", "faults")
KEYS = (Key("operator-" * 3), *(Key(f"{name}-" * 6, name) for name in TENANTS))
STEP = Step("Think.", max_tokens=10)
TAG = "é/a b?%2F"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = {
        "command": [sys.executable, "-c", NODE],
        "cluster": Cluster(secret="s" * 16, partitions=2, workers=1),
        "keys": KEYS,
    }
    with running_cluster(tmp_path_factory.mktemp("cluster"), settings=settings) as (cluster, _):
        yield cluster


@pytest.fixture
def connect(cluster):
    opened = []

    def connect(tenant, urls=cluster.urls):
        opened.append(Client(urls, key=f"{tenant}-" * (3 if tenant == "operator" else 6)))
        return opened[-1]

    yield connect
    for client in opened:
        client.close()


def run_many(client, count, **options):
    jobs = [client.submit(f"Why {n}?", [STEP], **options) for n in range(count)]
    return [client.wait(job.id) for job in jobs]


def stays_open(client, **options):
    return client.wait(client.submit("Why?", [STEP], open=True, **options).id)


def read_feed(clients, cursor=None, **options):
    jobs = []
    turns = cycle(clients)
    while True:
        page = next(turns).ended(cursor=cursor, limit=3, **options)
        assert len(page.jobs) <= 3
        jobs, cursor = jobs + page.jobs, page.cursor
        if not page.more:
            return sorted(jobs, key=lambda job: job.id), cursor


def by_id(jobs):
    return sorted(jobs, key=lambda job: job.id)


def test_the_feed_gives_a_tenant_each_of_its_kept_jobs_once_at_any_node(cluster, connect):
    client, each = connect("feed"), [connect("feed", url) for url in cluster.urls]
    archived, foreign = run_many(client, 10), run_many(connect("other"), 7)
    time.sleep(1.5)
    recent = [*run_many(client, 4), client.cancel(stays_open(client).id)]
    stays_open(client)
    for erased in archived.pop(), recent.pop(0):
        client.delete(erased.id)
    jobs, cursor = read_feed(each)
    assert jobs == by_id(archived + recent)
    assert jobs[0].steps[0].routing[0].server == "server-1"
    assert read_feed(each, cursor)[0] == []
    late = client.submit("Why?", [Step("Think.", max_tokens=200)])
    assert [job.id for job in client.ended(cursor=cursor, wait_s=20).jobs] == [late.id]
    everyones = {job.id for job in read_feed([connect("operator")])[0]}
    assert everyones >= {job.id for job in jobs + foreign}
    theirs = read_feed([connect("operator")], tenant="other")[0]
    assert {job.id for job in foreign} <= {job.id for job in theirs} <= everyones - {late.id}
    with pytest.raises(Denied):
        client.ended(tenant="other")


@pytest.mark.parametrize("cursor", ["x", "é", "kgGQ", "A" * 3000])
def test_a_cursor_that_the_cluster_never_gave_is_refused(connect, cursor):
    with pytest.raises(InvalidRequest, match="cursor"):
        connect("feed").ended(cursor=cursor)


def test_a_report_adds_up_the_jobs_and_their_first_feedback(cluster, connect):
    client = connect("report")
    late = run_many(client, 3, deadline_s=0.001)
    jobs = run_many(client, 6, workflow="review")
    client.feedback(jobs[0].id, correct=False)
    time.sleep(1.5)
    jobs.append(client.cancel(stays_open(client, workflow="review").id))
    for job in *jobs[:4], jobs[1]:
        client.feedback(job.id, correct=True)
    for url in cluster.urls:
        node = connect("report", url)
        unnamed, review = node.report(by="workflow").rows
        assert (unnamed.name, unnamed.ended, unnamed.on_time) == (None, len(late), 0)
        assert (review.ended, review.on_time, review.labelled, review.correct) == (7, 6, 4, 3)
        shown = [node.get(job.id) for job in jobs[:5]]
        assert [job.correct for job in shown] == [False, True, True, True, None]
        assert [job.version for job in shown] == [job.version for job in jobs[:5]]
    tokens = Counter()
    for job in jobs:
        tokens[job.steps[0].model] += job.steps[0].output_tokens
    assert review.tokens == tokens
    assert review.mean_s == pytest.approx(sum(job.duration_s for job in jobs) / 7, abs=0.002)
    assert review.p99_s == pytest.approx(max(job.duration_s for job in jobs), rel=0.03, abs=0.002)
    assert [(row.name, row.ended) for row in client.report(by="tenant").rows] == [("report", 10)]
    assert [(row.name, row.ended) for row in client.report(by="trial").rows] == [(None, 10)]
    assert Counter(job.correct for job in read_feed([client])[0]) == {None: 6, True: 3, False: 1}
    remote = ["--url", cluster.urls[0], "--key", "report-" * 6]
    assert "75.0% (30.1% to 95.4%)" in CliRunner().invoke(main, ["report", *remote]).output
    lines = CliRunner().invoke(main, ["ended", "--json", *remote]).stdout.splitlines()
    assert {json.loads(line)["id"] for line in lines} == {job.id for job in jobs + late}


def test_a_tag_lists_cancels_and_erases_only_its_tenants_jobs(cluster, connect):
    client, other, operator = connect("tags"), connect("other"), connect("operator")
    ended = run_many(client, 7, tags=[TAG, "night"])
    kept, foreign = run_many(client, 2, tags=["night"]), stays_open(other, tags=[TAG])
    time.sleep(1.5)
    waiting = [stays_open(client, tags=[TAG]) for _ in range(6)]
    assert ended[0].tags == (TAG, "night")
    pages = [client.jobs(tag=TAG, limit=4)]
    while pages[-1].next_cursor:
        pages.append(client.jobs(tag=TAG, limit=4, cursor=pages[-1].next_cursor))
    assert [job.id for p in pages for job in p.jobs] == [job.id for job in ended + waiting][::-1]
    assert len(client.jobs(tag=TAG, status="completed").jobs) == 7
    assert len(operator.jobs(tag=TAG).jobs) == 14
    with pytest.raises(InvalidRequest, match="must name the `tenant`"):
        operator.delete_tag(TAG)
    assert operator.delete_tag(TAG, tenant="default") == 0
    assert (client.cancel_tag(TAG), client.cancel_tag(TAG)) == (6, 0)
    assert {client.get(job.id).error.code for job in waiting} == {"cancelled"}
    waiting.append(stays_open(client, tags=[TAG]))
    erase = ["cancel", "--tag", TAG, "--erase", "--tenant", "tags", "--url", cluster.urls[1]]
    assert CliRunner().invoke(main, [*erase, "--key", KEYS[0].token]).output == "Erased 14 jobs.\n"
    for job in ended + waiting:
        with pytest.raises(NotFound):
            connect("tags", cluster.urls[1]).get(job.id)
    assert {job.id for job in client.jobs(tag="night").jobs} == {job.id for job in kept}
    assert other.get(foreign.id).waiting


@pytest.mark.parametrize("tags", [[""], ["x" * 129], list("abcde"), "a"])
def test_tags_past_their_limits_are_refused(cluster, tags):
    body = json.dumps({"input": "x", "steps": [{}], "tags": tags}).encode()
    status, reply = fetch(f"{cluster.urls[0]}/v1/jobs", body, token=KEYS[0].token)
    assert (status, b"tags" in reply) == (422, True)


def test_all_of_it_outlives_a_lost_disk_and_a_dead_node(cluster, connect):
    client = connect("faults")
    jobs = run_many(client, 12, tags=["kept"])
    client.feedback(jobs[0].id, correct=True)
    first = client.ended(limit=5)
    time.sleep(1.5)
    cluster.kill("n3")
    shutil.rmtree(cluster.folder("n3"))
    cluster.start("n3")
    cluster.wait_ready()
    cluster.kill("n1")
    jobs += run_many(client, 3, tags=["kept"])
    refilled = connect("faults", cluster.url("n3"))
    rest = read_feed([refilled], first.cursor)[0]
    assert sorted(job.id for job in first.jobs + rest) == sorted(job.id for job in jobs)
    refilled.feedback(jobs[0].id, correct=False)
    eventually(lambda: refilled.get(jobs[0].id).correct is True)
    (row,) = refilled.report().rows
    assert (row.ended, row.labelled, row.correct) == (15, 1, 1)
    assert len(refilled.jobs(tag="kept").jobs) == 15
    cluster.start("n1")
    cluster.wait_ready()


def test_lists_filter_by_workflow_and_time_wherever_a_job_is_kept(cluster):
    token = "lists-" * 6
    with Client(cluster.urls, key=token) as client:

        def submit(count, **fields):
            for n in range(count):
                workflow, tags = ("essay", "null", None)[n % 3], ["even"] * (n % 2 == 0)
                job = client.submit("Hello.", [STEP], workflow=workflow, tags=tags, **fields)
                yield client.wait(job.id)

        def listed(**query):
            pages = [client.jobs(limit=2, **query)]
            while cursor := pages[-1].next_cursor:
                pages.append(client.jobs(limit=2, cursor=cursor, **query))
            return [(job.id, job.workflow) for page in pages for job in page.jobs]

        jobs = list(submit(9))
        time.sleep(1.5)  # By then these are only in the archive.
        jobs += [*submit(6, open=True), *submit(6)]
        jobs.sort(key=lambda job: -job.created_at)
        since, before = jobs[-3].created_at, jobs[2].created_at
        between = [job for job in jobs if since <= job.created_at < before]
        times = {"created_since": since, "created_before": before}
        for query, expected in [
            ({"workflow": "essay"}, [job for job in jobs if job.workflow == "essay"]),
            ({"workflow": "unknown"}, []),
            (times, between),
            ({"created_before": 0}, []),
            (
                {"workflow": "null", "tag": "even", **times},
                [job for job in between if job.workflow == "null" and job.tags],
            ),
        ]:
            assert listed(**query) == [(job.id, job.workflow) for job in expected]
        with pytest.raises(InvalidRequest, match="created_since"):
            client.jobs(created_since=float("nan"))
    command = ["jobs", "--url", cluster.urls[0], "--key", token, "--workflow", "essay"]
    assert CliRunner().invoke(main, [*command, "--since", "2020-01-01"]).output.count("essay") == 7
    assert "essay" not in CliRunner().invoke(main, [*command, "--before", "2020-01-01"]).output
