import pytest
from support.scripted_pool import ScriptedPool

from keelhaul.jobs.request import JobRequest, SkipIf, StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.routing.interface import Commit, Task

STEPS = StepRequest(name="a"), StepRequest(kind="revise", skip_if=SkipIf("a", "a", contains="x"))


class Pool(ScriptedPool):
    """Skips the second step of some jobs, as an executor would."""

    skips_in_five = 0

    def _perform(self, action):
        if isinstance(action, Commit) and int(action.task.id) % 5 < self.skips_in_five:
            action.task.commit(action.result)
            action = Commit(action.task, StepResult("", "", None, 0, SKIPPED, 0))
        super()._perform(action)


def remaining_tokens_of_a_new_job(skips_in_five):
    pool = Pool()
    pool.skips_in_five = skips_in_five
    for number in range(100):
        task = Task(str(number), JobRequest("Why?", STEPS), pool.now)
        pool.router.advance(pool.now, task)
        pool.perform()
        pool.run(3)
    return task.results[0].routing[0].job_remaining_tokens


@pytest.mark.parametrize(("skips_in_five", "share"), [(2, 0.8), (5, 0.5)])
def test_a_jobs_remaining_output_counts_how_often_a_step_is_skipped(skips_in_five, share):
    ratio = remaining_tokens_of_a_new_job(skips_in_five) / remaining_tokens_of_a_new_job(0)
    assert ratio == pytest.approx(share, abs=0.06)
