"""Graphs, sessions and images in the load, and that their grades catch a scheduler's faults."""

import itertools
import random
from collections import Counter

import pytest
from msgspec.structs import replace
from support.local_cluster import running_cluster

from keelhaul.client import Client
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.load.run import run_load
from keelhaul.sim.world import QUILLMARK, Traffic, answer, grade
from keelhaul.sim.world.graphs import ITEMS, as_graph, grade_graph
from keelhaul.sim.world.images import as_read, with_image
from keelhaul.sim.world.skipping import PASS


def run_graph(request, fault):
    def run(index, earlier, *item):
        texts = [request.input, *[text for text, _ in earlier], request.steps[index].instruction]
        return answer(QUILLMARK, "small", "\n\n".join([*texts, *item]), nonce=1).text, "small"

    risks = run(0, [])
    plan, parts, merges, checks = run(1, [risks] * (fault == "plan did not see")), [], [], []
    for item in ITEMS[:2]:
        parts.append(run(2, [plan, *parts * (fault == "item 1 did not see")], item))
    seen = [risks, plan, *parts]
    for _ in range(3):
        merges.append(run(3, seen))
        checks.append(run(4, [*seen, merges[-1]]))
        seen += [merges[-1], checks[-1]] * (fault != "merge 1 did not see")
        if fault == "without the output" or (checks[-1][0].startswith(PASS) and fault != "went on"):
            break
    parts = parts[::-1] if fault == "item 0 did not see" else parts
    risks = None if fault == "before a step that it needs" else risks
    return [[risks], [plan], parts, merges, checks], merges[-1][0]


@pytest.mark.parametrize(
    "fault",
    [
        None,
        "plan did not see",
        "item 0 did not see",
        "item 1 did not see",
        "merge 1 did not see",
        "before a step that it needs",
        "went on",
        "without the output",
    ],
)
def test_a_graphs_grade_names_the_fault(fault):
    traffic = Traffic(QUILLMARK, 1)
    requests = [as_graph(traffic.next_job().request, 2) for _ in range(30)]
    grades = [grade_graph(QUILLMARK, each, *run_graph(each, fault)) for each in requests]
    violations = [each.violation for each in grades if each.violation]
    if fault is None:
        assert not violations and {each.right for each in grades} == {True, False}
    else:
        assert violations and all(fault in each for each in violations)


def test_an_image_that_was_dropped_or_swapped_is_a_violation():
    plain, rng = Traffic(QUILLMARK, 1).next_job().request, random.Random(1)
    own, other = (as_read(with_image(plain, rng, 1000)) for _ in range(2))
    for sent in (own, other, plain):
        prompt = f"{sent.input}\n\n{own.steps[0].instruction}"
        output = answer(QUILLMARK, "small", prompt, nonce=1).text
        assert (grade(QUILLMARK, own, [output], ["small"]).violation is None) == (sent is own)


def test_each_kind_of_traffic_gets_its_share():
    shares = {"chats": 0.1, "graphs": 0.2, "sessions": 0.3, "images": 0.15}
    plan = LoadPlan(urls=[], jobs_per_s=1, duration_s=1, image_bytes=100, **shares)
    counts = Counter()
    for each in itertools.islice(plan.requests(0), 1000):
        signs = each.live, each.output_from, each.session, each.messages
        counts.update(itertools.compress(shares, signs))
    assert {name: count / 1000 for name, count in counts.items()} == pytest.approx(shares, abs=0.04)


def test_a_cluster_runs_them_as_the_load_generator_expects(tmp_path):
    shares = {"graphs": 0.35, "sessions": 0.35, "images": 0.3}
    with running_cluster(tmp_path, nodes=1, speed=30, images=True) as (cluster, _):
        plan = LoadPlan(urls=cluster.urls, jobs_per_s=15, duration_s=2, speed=30, **shares)
        report = run_load(plan)
        with Client(cluster.urls) as client:
            listed = client.jobs(status="completed", limit=100).jobs
            jobs = [client.get(job.id, with_request=True) for job in listed]
        live = replace(plan, duration_s=0.5, graphs=0, sessions=1, streams_sessions=True)
        streamed = run_load(live)
    total = report.total
    assert report.kept_promises and total.completed == total.acknowledged, report
    assert total.acknowledged + total.busy == total.offered
    assert any(job.output_from for job in jobs) and any("messages" in job.request for job in jobs)
    assert max(Counter(job.session for job in jobs if job.session).values()) > 1
    assert streamed.kept_promises and streamed.total.completed, streamed
