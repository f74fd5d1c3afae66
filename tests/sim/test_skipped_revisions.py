"""Jobs that skip `revise`, on a real cluster and on the virtual clock."""

from statistics import fmean

import pytest
from support.local_cluster import running_cluster

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.load.run import run_load
from keelhaul.sim.world import QUILLMARK, answer, grade, steps_of
from keelhaul.sim.world.skipping import PASS, verdict, with_skips
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.trial import OURS, Pool, Trial

STEPS = steps_of(("solve", "check", "revise"))


def request_of(text):
    return with_skips(JobRequest(text, STEPS))


def run(request, steps):
    outputs = []
    for step in request.steps[:steps]:
        prompt = "\n\n".join([request.input, *outputs, step.instruction])
        outputs.append(answer(QUILLMARK, "small", prompt, nonce=1).text)
    return outputs


@pytest.mark.parametrize(("is_sound", "share"), [(True, 0.9), (False, 0.4)])
def test_checks_are_sometimes_wrong(is_sound, share):
    instruction = request_of("").steps[1].instruction
    verdicts = [verdict(instruction, seed, 1, is_sound=is_sound) for seed in range(3000)]
    assert fmean(each == PASS for each in verdicts) == pytest.approx(share, abs=0.03)


def test_a_skip_that_was_missed_or_not_due_or_took_the_wrong_output_is_a_violation():
    seen = set()
    for request in map(request_of, map(str, range(40))):
        solved, checked, revised = run(request, 3)
        seen.add(passed := checked.startswith(PASS))
        endings = {(solved, None): passed, (revised, "small"): not passed, (checked, None): False}
        for (output, model), is_due in endings.items():
            found = grade(QUILLMARK, request, [solved, checked, output], ["small", "small", model])
            assert (found.violation is None) == is_due
    assert seen == {True, False}


def test_a_cluster_skips_as_the_load_generator_expects(tmp_path):
    with running_cluster(tmp_path, nodes=1, speed=30) as (cluster, _):
        plan = LoadPlan(urls=cluster.urls, jobs_per_s=20, duration_s=2, speed=30, skips=True)
        report = run_load(plan)
    assert report.kept_promises
    assert report.total.completed > 10


def test_most_revisions_are_skipped_on_the_virtual_clock():
    engine = Trial(Pool(Ground(QUILLMARK), 1 / 60), Case(measured_s=20, skips=True)).set_up(OURS)
    engine.run()
    tasks = [arrival.task for arrival in engine.arrivals.values()]
    pairs = [pair for task in tasks for pair in zip(task.request.steps, task.results, strict=True)]
    assert 0.6 < fmean(not result.model for step, result in pairs if step.kind == "revise") < 1
