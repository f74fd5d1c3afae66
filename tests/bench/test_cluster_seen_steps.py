from keelhaul.sim.load.verdict import SeenAttempt, SeenJob, SeenStep
from keelhaul.sim.servers.record import Exchange
from keelhaul_bench.cluster.steps import SeenSteps, with_free_slot


def seen(step, started, ended, outcome="stop"):
    return Exchange("url", "small", started, ended, outcome, "ab", ["x"] * step, "i", "d")


def test_a_step_counts_once_and_only_single_attempts_have_gaps():
    steps = SeenSteps(
        [
            seen(0, 0, 1),
            seen(0, 1, 2, "error_event"),
            seen(0, 2, 3),
            seen(0, 2, 9),
            seen(1, 3.5, 4, "closed"),
            seen(1, 4, 6),
            seen(2, 6.5, 7),
            seen(3, 7.25, 11),
        ]
    )
    assert (steps.finished_between(0, 10), steps.requests_between(0, 10)) == (3, 8)
    assert steps.finished_between(0, 5) == 1
    assert steps.gaps_between(0, 10) == {("ab", 2): 0.25}
    assert steps.last_token_by_job() == {0xAB: 11}


def test_a_gap_is_left_out_only_for_a_wait_that_falls_inside_it():
    attempts = [SeenAttempt(queued_s=3), SeenAttempt(), SeenAttempt(queued_s=2)]
    attempts += [SeenAttempt(held_s=1), SeenAttempt()]
    steps = [SeenStep("completed", routing=[attempt]) for attempt in attempts]
    job = SeenJob("job_1", "completed", [*steps, SeenStep("completed")])
    gaps = {("ab", 0): 0.5, ("ab", 1): 2.01, ("ab", 2): 0.02, ("ab", 3): 1.01, ("ab", 4): 0.03}
    unfinished = {("cd", 0): 0.04}
    assert with_free_slot(gaps | unfinished, {0xAB: job.slot_waits}) == [0.5, 0.02, 0.03]
