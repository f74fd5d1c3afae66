"""When each piece of work arrives, and what became of it."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from random import Random
from statistics import fmean

from keelhaul_bench.agents.traffic import REASONING, SESSIONS, SHORT, Clients, Work, server_seconds
from keelhaul_bench.agents.worlds import AgentWorld
from keelhaul_bench.routing.arrivals import Fate

_SAMPLES = 300
# By kind: how long the work that is measured arrives, and how long other work does before that.
_MEASURED_S = {SESSIONS: 600.0, REASONING: 600.0, SHORT: 50.0}
_LEAD_IN_S = {SESSIONS: 300.0, REASONING: 300.0, SHORT: 20.0}
# In a mix, the kinds' shares of the load. Short jobs are many even so.
_MIX = {SESSIONS: 0.65, REASONING: 0.31, SHORT: 0.04}


@dataclass(slots=True, eq=False)
class Arrival:
    name: str
    work: Work
    at_s: float
    is_measured: bool
    fate: Fate | None = None
    took_s: float | None = None
    # For each streamed call: the wait for its first token, or on real processes its first text.
    first_tokens_s: list[float] = field(default_factory=list)


@dataclass(frozen=True)
class Schedule:
    # In order. More come before and after those that are measured, so that these meet a busy pool.
    arrivals: list[Arrival]
    # By model: the share of the load that its servers could carry alone.
    could_carry: list[float]


def schedule(world: AgentWorld, kinds: Sequence[str], seed: int, length: float = 1.0) -> Schedule:
    """`length` multiplies the time during which work is measured."""
    lead_in_s = min(length, 1.0) * max(_LEAD_IN_S[kind] for kind in kinds)
    measured_s = length * max(_MEASURED_S[kind] for kind in kinds)
    arrivals, loads = list[Arrival](), [0.0] * len(world.fleets)
    for kind in kinds:
        capacities = _capacities(world, kind)
        rate = world.load * sum(capacities) * _MIX[kind] / sum(_MIX[each] for each in kinds)
        loads = [load + rate / each for load, each in zip(loads, capacities, strict=True)]
        clients, rng, at_s = Clients(world, kind, seed), Random(f"{kind} {seed}"), 0.0
        while (at_s := at_s + rng.expovariate(rate)) < 2 * lead_in_s + measured_s:
            is_measured = lead_in_s <= at_s < lead_in_s + measured_s
            arrivals.append(
                Arrival(f"{kind}-{len(arrivals)}", clients.next_work(), at_s, is_measured)
            )
    arrivals.sort(key=lambda arrival: arrival.at_s)
    return Schedule(arrivals, [1 / load for load in loads])


def _capacities(world: AgentWorld, kind: str) -> list[float]:
    """By model: the work a second that its servers could do."""
    clients = Clients(world, kind, -1)
    samples = [clients.next_work() for _ in range(_SAMPLES)]
    return [
        fleet.servers / fmean([server_seconds(work, fleet) for work in samples])
        for fleet in world.fleets
    ]
