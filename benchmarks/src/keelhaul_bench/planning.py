"""A simulated pool's traffic as `keelhaul plan` would be given it, and what then really happens."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from random import Random
from statistics import fmean
from typing import NamedTuple

from keelhaul.planning.traces import SAMPLED_JOBS, Outcome, PoolModel, Traffic, trace_job
from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing import agents
from keelhaul_bench.routing.arrivals import Fate
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.graphs import SHAPES, GraphEngine, with_shape
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.trial import OURS, Pool, Trial

_LEAD_IN_S = 60.0
# As many as a leader gives one executor.
_SLOTS_A_ROUTER = 2048
_OUTCOMES: dict[Fate | None, Outcome] = {
    Fate.HIT: "on_time",
    Fate.WRONG: "on_time",
    Fate.LATE: "late",
    Fate.FAILED: "late",
    None: "running",
}


class Measured(NamedTuple):
    miss_rate: float
    refused_share: float
    late_share: float
    mean_s: float


@dataclass(frozen=True)
class Setting:
    world: str
    # By model, weakest first.
    servers: Sequence[int]
    jobs_per_s: float
    labelled_share: float = 0.0
    # How its jobs are sent: "chains", "sessions", or one of `graphs.SHAPES`.
    form: str = "chains"

    @property
    def ground(self) -> Ground:
        world, shape = WORLDS[self.world], SHAPES.get(self.form)
        return Ground(with_shape(world, shape) if shape else world)

    def traffic(self, seconds: float, seed: int = 1, lead_in_s: float = _LEAD_IN_S) -> Traffic:
        """It is taken while jobs still arrive, so the latest are unfinished."""
        engine = self.engine(Case(lead_in_s=lead_in_s, measured_s=seconds), seed)
        engine.run(until=lead_in_s + seconds)
        offered, rng = [*filter(engine.is_measured, engine.arrivals.values())], Random(seed)
        accepted, refused = [a for a in offered if a.fate is not Fate.REFUSED], [0.0] * 30
        for arrival in offered:
            refused[int(len(refused) * arrival.at_s / seconds)] += arrival.fate is Fate.REFUSED
        jobs = []
        for each in rng.sample(accepted, min(len(accepted), SAMPLED_JOBS)):
            is_labelled = each.took_s is not None and rng.random() < self.labelled_share
            outcome, correct = _OUTCOMES[each.fate], each.lives > 0 if is_labelled else None
            jobs.append(trace_job(each.task.progress, each.at_s, outcome, each.took_s, correct))
        models = [
            PoolModel(model.name, model.slots, False, count, count)
            for model, count in zip(WORLDS[self.world].models, self.servers, strict=True)
        ]
        return Traffic(seconds, 0.0, seconds, len(accepted), jobs, refused, models)

    def measure(self, seconds: float, seed: int = 2) -> Measured:
        source = self.ground.jobs(0)
        deadline_s = fmean(source.next_job().request.deadline_s or 0.0 for _ in range(200))
        # An empty queue takes in a deadline's worth of work, which hides an overload for a while.
        case = Case(lead_in_s=min(max(2 * deadline_s, 100), 500), measured_s=seconds, lead_out_s=30)
        (engine := self.engine(case, seed)).run()
        jobs = [*filter(engine.is_measured, engine.arrivals.values())]
        return Measured(
            fmean(job.fate is not Fate.HIT for job in jobs),
            fmean(job.fate is Fate.REFUSED for job in jobs),
            fmean(job.fate in (Fate.LATE, Fate.FAILED) for job in jobs),
            fmean(job.took_s for job in jobs if job.took_s is not None),
        )

    def engine(self, case: Case, seed: int) -> Engine:
        ground = self.ground
        slots = sum(m.slots * n for m, n in zip(ground.world.models, self.servers, strict=True))
        pool = Pool(ground, cells=-(-slots // _SLOTS_A_ROUTER))
        pool.counts, pool.capacity = [*self.servers], self.jobs_per_s
        trial = Trial(pool, replace(case, load=1.0, labelled_share=self.labelled_share), seed)
        if self.form == "sessions":
            return agents.set_up(trial, agents.STYLES["labelled"])
        if shape := SHAPES.get(self.form):
            return GraphEngine(trial, [*shape.forms.values()][1])
        return trial.set_up(OURS)
