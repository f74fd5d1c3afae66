"""The rows of the table of targets. Each draws a pool and a case for any world's number."""

import pkgutil
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from statistics import fmean, median

from keelhaul.sim.world import WORLDS
from keelhaul.sim.world.random_worlds import with_caches
from keelhaul_bench.agents.traffic import KINDS
from keelhaul_bench.agents.trial import AgentTrial
from keelhaul_bench.agents.worlds import agent_world
from keelhaul_bench.routing.answers import AnswerReplay
from keelhaul_bench.routing.cases import LABEL_DELAY_S, Case, Surge
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.judges import Judge
from keelhaul_bench.routing.replay import LengthReplay, OutcomeReplay
from keelhaul_bench.routing.trial import OURS, UNLABELLED, Pool, Trial

TUNING, HELD_OUT = "tuning", "held-out"
FAMILIES = {
    TUNING: "keelhaul_bench.routing.family:tuning",
    HELD_OUT: "keelhaul_bench.routing.held_out:ground",
}


@dataclass(frozen=True)
class Size:
    # The part of a world's servers, the routers that share them, and the jobs that are measured.
    scale: float
    cells: int
    jobs: int
    # An overload takes minutes whatever the pool, so it runs on a smaller one.
    overload_scale: float
    labels: int
    # For the `agents` rows: the servers, and a factor on the time during which work is measured.
    agent_servers: int = 9
    agent_length: float = 1.0


SIZES = {
    "tiny": Size(1 / 40, 1, 1200, 1 / 100, 1000, 6, 0.3),
    "small": Size(1 / 12, 1, 4000, 1 / 50, 6000),
    "medium": Size(1 / 4, 3, 12_000, 1 / 30, 15_000, 18, 1.5),
    "full": Size(1, 12, 36_000, 1 / 16, 30_000, 48, 2),
}


@dataclass(frozen=True)
class Source:
    """Where worlds come from."""

    # One of `FAMILIES`, a simulated world's name, or module:function of a number.
    family: str = TUNING
    # The folder of recorded answers and traces.
    data: Path | None = None
    # A user's own logs, which take the family's place.
    outcomes: Path | None = None
    lengths: Path | None = None
    arrivals: Path | None = None

    def ground(self, number: int) -> Ground:
        if self.outcomes:
            return OutcomeReplay(self.outcomes, self.arrivals)
        if self.lengths:
            return LengthReplay(self.lengths, self.arrivals)
        if self.family in WORLDS:
            return Ground(WORLDS[self.family])
        ground: Ground = pkgutil.resolve_name(FAMILIES.get(self.family, self.family))(number)
        return ground


@dataclass(frozen=True)
class Draw:
    source: Source
    number: int
    size: Size
    rng: Random

    def pool(self) -> Pool:
        return Pool(self.source.ground(self.number), self.size.scale, self.size.cells)

    def steady(self, pool: Pool, load: float, jobs: float | None = None) -> Case:
        seconds = (jobs or self.size.jobs) / (load * pool.capacity)
        burstiness = self.rng.choice((1, 1, 3))
        lead_out_s = min(0.12 * seconds, 30)
        return Case(measured_s=seconds, lead_out_s=lead_out_s, load=load, burstiness=burstiness)


def _scored(draw: Draw) -> tuple[Pool, Case]:
    """Steady load, bursts, drift or slow servers, by the world's number modulo 4."""
    pool, rng, jobs = draw.pool(), draw.rng, draw.size.jobs
    match draw.number % 4:
        case 0:
            return pool, draw.steady(pool, rng.uniform(0.4, 0.97))
        case 1:
            case = draw.steady(pool, rng.uniform(0.5, 0.75), 0.7 * jobs)
            span_s, extra = min(case.measured_s / 7, 20), rng.uniform(0.6, 1.2)
            starts = 0.2 * case.measured_s, 0.6 * case.measured_s
            surges = tuple(Surge(at, at + span_s, extra, one_tenant=True) for at in starts)
            return pool, replace(case, surges=surges)
        case 2:
            case = draw.steady(pool, rng.uniform(0.35, 0.5))
            return pool, replace(case, stretch=2.0, trouble_at_s=case.measured_s / 3)
    case = draw.steady(pool, rng.uniform(0.5, 0.8))
    return pool, replace(case, slowdown=rng.uniform(2, 5), trouble_at_s=case.measured_s / 4)


def _long(draw: Draw) -> tuple[Pool, Case]:
    """Many deadlines long, and busy before and after, so that a queue gains no free slots."""
    pool = Pool(draw.source.ground(draw.number), draw.size.scale / 8, draw.size.cells)
    seconds = draw.size.jobs / (0.9 * pool.capacity)
    lead_out_s = min(2 * _usual_deadline_s(pool.ground), seconds / 2)
    return pool, Case(lead_in_s=seconds, measured_s=seconds, lead_out_s=lead_out_s, load=0.9)


def _usual_deadline_s(ground: Ground) -> float:
    jobs = ground.jobs(0)
    return median(jobs.next_job().request.deadline_s or 0.0 for _ in range(200))


def _short_overload(draw: Draw) -> tuple[Pool, Case]:
    seconds, extra = draw.rng.uniform(20, 60), draw.rng.uniform(1.3, 2.8)
    surges = (Surge(0, seconds, extra),)
    case = Case(lead_in_s=40, measured_s=seconds + 50, lead_out_s=60, surges=surges)
    return Pool(draw.source.ground(draw.number), draw.size.overload_scale), case


def _lasting_overload(draw: Draw) -> tuple[Pool, Case]:
    """A world with long deadlines is sped up, or its jobs could outwait the overload."""
    ground = draw.source.ground(draw.number)
    times = max(_usual_deadline_s(ground) / 60, 1.0)
    ground.world = ground.world.faster(times)
    pool = Pool(ground, draw.size.overload_scale / min(times, 2.5))
    surges = (Surge(0, 300, draw.rng.uniform(1.0, 2.5)),)
    return pool, Case(lead_in_s=30, measured_s=240, lead_out_s=60, surges=surges)


def _no_scores(draw: Draw) -> tuple[Pool, Case]:
    pool = draw.pool()
    return pool, replace(draw.steady(pool, draw.rng.uniform(0.2, 0.9)), has_scores=False)


def _judge(draw: Draw, *, is_useful: bool = True) -> tuple[Pool, Case]:
    """No scores, but a judge whose AUC would be 0.76 to 0.97 without its biases, or else 0.5."""
    pool, case = _no_scores(draw)
    return pool, replace(case, judge=Judge.draw(draw.rng, is_useful * draw.rng.uniform(1, 2.7)))


def _text(draw: Draw) -> tuple[Pool, Case]:
    """Small pools at any size, since recordings hold too few questions for a large one."""
    assert draw.source.data is not None
    ground = AnswerReplay(draw.source.data, draw.rng, is_held_out=draw.source.family == HELD_OUT)
    pool = Pool(ground, cells=draw.rng.choice((1, 1, 3)))
    jobs = min(draw.size.jobs, 12_000) / fmean(ground.steps)
    case = draw.steady(pool, draw.rng.uniform(0.25, 0.95), jobs)
    return pool, replace(case, lead_out_s=0.15 * case.measured_s)


def _labels(draw: Draw) -> tuple[Pool, Case]:
    """Every job of a long lead-in is labelled."""
    pool, labels = draw.pool(), draw.size.labels
    case = draw.steady(pool, draw.rng.uniform(0.5, 0.85), draw.size.jobs / 2)
    lead_in_s = labels / (case.load * pool.capacity) + LABEL_DELAY_S
    return pool, replace(case, lead_in_s=lead_in_s, labelled_share=1.0, most_labels=labels)


def _caches(draw: Draw) -> tuple[Pool, Case]:
    ground = draw.source.ground(draw.number)
    if ground.world.context is None:
        ground.world = with_caches(ground.world, draw.rng)
    pool = Pool(ground, draw.size.scale, draw.size.cells)
    case = draw.steady(pool, draw.rng.uniform(0.4, 0.75), draw.size.jobs / 2)
    return pool, replace(case, has_scores=draw.number % 3 != 2)


@dataclass(frozen=True)
class Row:
    name: str
    plan: Callable[[Draw], tuple[Pool, Case]]
    # How many are run by default.
    worlds: int
    # Those that its targets name. Ratios are to the first.
    rivals: tuple[str, ...]
    # Runs are kept under this. Raise it with any change that alters the row's results, whether to
    # its plan, the engine or the simulated worlds.
    edition: int = 1

    def trial(self, source: Source, number: int, size: Size, seed: int = 1) -> Trial:
        rng = Random(f"{self.name} {source.family} {number}")
        return Trial(*self.plan(Draw(source, number, size, rng)), seed=1000 * seed + number)


@dataclass(frozen=True)
class AgentRow:
    """A row of `keelhaul_bench.agents`, which has a family of worlds and an engine of its own."""

    name: str
    kinds: tuple[str, ...]
    worlds: int = 12
    rivals: tuple[str, ...] = ("0.7.0", "sticky", "cache-aware")

    def trial(self, source: Source, number: int, size: Size, seed: int = 1) -> AgentTrial:
        world = agent_world(number, size.agent_servers, is_held_out=source.family == HELD_OUT)
        return AgentTrial(world, self.kinds, size.agent_length, seed=1000 * seed + number)


AGENT_ROWS = {
    row.name: row
    for row in (
        *[AgentRow(f"agents-{kind}", (kind,)) for kind in KINDS],
        AgentRow("agents-mixed", KINDS),
    )
}
BLIND_RULES = "strongest-free", "slack-40", "split-70", "split-90"
ROWS = {
    row.name: row
    for row in (
        Row("scored", _scored, 20, ("0.3.0", "0.5.0")),
        Row("surge", _short_overload, 15, ("0.3.0", "0.5.0", "shortest-first", "slack-40")),
        Row("overload", _lasting_overload, 10, ("0.5.0", "0.3.0", "shortest-first"), edition=2),
        Row("long", _long, 12, ("0.7.0",), edition=2),
        Row("no-scores", _no_scores, 10, ("0.5.0", *BLIND_RULES)),
        Row("text", _text, 30, ("0.5.0", *BLIND_RULES)),
        Row("labels", _labels, 5, (OURS + UNLABELLED,)),
        Row("judge", _judge, 20, (OURS + UNLABELLED,)),
        Row("useless-judge", partial(_judge, is_useful=False), 20, (OURS + UNLABELLED,)),
        Row("caches", _caches, 6, ("0.5.0",)),
    )
}
ALL_ROWS: dict[str, Row | AgentRow] = {**ROWS, **AGENT_ROWS}
