from keelhaul.bench.cluster.steps import SeenSteps
from keelhaul.sim.servers.record import Exchange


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
    assert steps.gaps_between(0, 10) == [0.25]
    assert steps.last_token_by_job() == {0xAB: 11}
