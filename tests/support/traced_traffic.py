"""Traffic for a plan, made by hand so that the right forecast can be worked out on paper."""

from keelhaul.planning.traces import (
    JobTrace,
    OptionTrace,
    OutputTrace,
    PartTrace,
    PoolModel,
    StepTrace,
    Traffic,
)


def part(chances=None, seconds=2.0):
    """It takes as long on each model, and ran on the first."""
    chances = chances or {"small": 0.999}
    options = {model: OptionTrace(chance, 100, seconds) for model, chance in chances.items()}
    return PartTrace(
        options, [OutputTrace(next(iter(chances)), seconds, 1.0, None)], 0, 100, 0, False
    )


def traffic(steps=None, servers=None, *, deadline_s=10.0, label=lambda number: None, refused=0.0):
    """A job a second for 100 s, on servers of one slot."""
    steps = steps or [StepTrace("step", [], [part()])]
    jobs = [
        JobTrace(
            n, "acme", None, deadline_s, 60.0, "balanced", False, steps, "on_time", 2.0, label(n)
        )
        for n in range(100)
    ]
    models = [PoolModel(name, 1, False, n, n) for name, n in (servers or {"small": 4}).items()]
    return Traffic(200.0, 0.0, 100.0, len(jobs), jobs, [refused / 10] * 10, models)
