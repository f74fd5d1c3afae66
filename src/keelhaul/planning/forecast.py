"""Sizes the replays, and corrects their results by what really happened."""

from collections import Counter
from collections.abc import Mapping
from statistics import fmean
from typing import NamedTuple

from keelhaul.planning.plan import Forecast, Plan, PlanError, check_servers
from keelhaul.planning.replay import Replay, Tally
from keelhaul.planning.sample import whole_jobs
from keelhaul.planning.traces import Traffic
from keelhaul.planning.workload import Workload

# A replay measures about this many steps. A large pool is scaled down, with its traffic, to suit.
STEPS = 14_000
# A smaller pool queues more, so up to this many times the steps are run to keep this many slots.
_LEAST_SLOTS, _MOST_EXTRA = 256, 2.0
# It measures for long enough that an overload has used up the deadlines' slack.
_LEAST_S, _LEAST_JOB_TIMES, _MOST_S = 180.0, 8.0, 1500.0
# Jobs also arrive for these shares of that time before it, while the router learns, and after it.
_LEAD_IN, _LEAD_OUT = 0.35, 0.1
# The replay's own estimate of rightness weighs as much as this many labels.
_ESTIMATE_LABELS = 10
# With fewer, the labels' standard error is 2 points or more.
ENOUGH_LABELS = 400
_FEW_REFUSED = 0.03


class _Rates(NamedTuple):
    # Each is a share of the jobs that the one before it leaves.
    refused: float
    failed: float
    late: float
    wrong: float
    mean_s: float

    def shown(self, servers: Mapping[str, float], jobs_per_s: float) -> Forecast:
        shares, left = [], 1.0
        for rate in self[:4]:
            shares.append(round(left * rate, 4))
            left *= 1 - rate
        return Forecast(
            *(round(1 - left, 4), shares[0], shares[1], shares[2], shares[3]),
            *(round(self.mean_s, 3), round(jobs_per_s, 3)),
            {name: round(count) for name, count in servers.items()},
        )


def make_plan(
    traffic: Traffic, changed: Mapping[str, int], load: float, steps: int = STEPS
) -> Plan:
    servers = {model.name: model.servers for model in traffic.models}
    check_servers(changed, [*servers])
    if not any((servers := {**servers, **changed}).values()):
        raise PlanError("No server is up, so name the servers to plan for.")
    forecaster = Forecaster(traffic, steps)
    labelled = sum(job.correct is not None for job in traffic.jobs)
    return Plan(
        now=forecaster.now(),
        planned=forecaster.forecast(servers, check_load(load)),
        next_server=forecaster.next_server(servers, load),
        traffic_s=round(traffic.seconds, 1),
        sampled=len(traffic.jobs),
        labelled=labelled,
        rightness_is_estimate=labelled < ENOUGH_LABELS,
    )


class Forecaster:
    def __init__(self, traffic: Traffic, steps: int = STEPS) -> None:
        if not (jobs := whole_jobs(traffic)):
            raise PlanError("None of the recent jobs has completed on the present models.")
        self._traffic, self._steps = traffic, steps
        self._workload = Workload(traffic, jobs)
        self._durations = [job.duration_s for job in traffic.jobs if job.duration_s is not None]
        self._jobs_per_s = (traffic.accepted + sum(traffic.refused)) / traffic.seconds
        self._tallies: dict[object, Tally] = {}
        self._servers = {model.name: model.mean_servers for model in traffic.models}
        self._refused = sum(traffic.refused) / (self._jobs_per_s * traffic.seconds)
        tally = self._replay(self._servers, 1.0)
        if self._refused > _FEW_REFUSED:
            # The router refuses some kinds of job before others, so the sample is short of those.
            self._workload.weigh(tally.refused, min(2 * _rates(tally).refused / self._refused, 1))
            self._tallies.clear()
            tally = self._replay(self._servers, 1.0)
        self._replayed = _rates(tally)
        self._observed = self._observe(tally)

    def now(self) -> Forecast:
        return self._observed.shown(self._servers, self._jobs_per_s)

    def next_server(self, servers: Mapping[str, float], load: float) -> dict[str, float]:
        prices = self._replay(servers, load).prices
        return {
            m.name: round(3600 * m.slots * fmean(prices[m.name]), 1) for m in self._traffic.models
        }

    def forecast(self, servers: Mapping[str, float], load: float) -> Forecast:
        rates = _rates(self._replay(servers, load))
        corrected = map(_corrected, rates[:4], self._replayed, self._observed)
        mean_s = rates.mean_s * self._observed.mean_s / (self._replayed.mean_s or 1.0)
        return _Rates._make([*corrected, mean_s]).shown(servers, load * self._jobs_per_s)

    def _replay(self, servers: Mapping[str, float], load: float) -> Tally:
        workload, slots = self._workload, {m.name: m.slots for m in self._traffic.models}
        parts_per_s = load * workload.parts / workload.seconds
        least_s = max(_LEAST_S, _LEAST_JOB_TIMES * fmean(self._durations or [0.0]))
        seconds = min(max(least_s, self._steps / parts_per_s), _MOST_S)
        seconds = workload.seconds * max(round(seconds / workload.seconds), 1)
        scale = self._steps / (parts_per_s * seconds)
        all_slots = sum(slots[name] * count for name, count in servers.items())
        scale = min(max(scale, min(_LEAST_SLOTS / all_slots, _MOST_EXTRA * scale)), 1.0)
        held = {name: max(round(scale * slots[name] * n), n > 0) for name, n in servers.items()}
        if (key := (load, *held.values())) not in self._tallies:
            from_s, copies = _LEAD_IN * seconds, load * sum(held.values()) / all_slots
            times = from_s, from_s + seconds, from_s + (1 + _LEAD_OUT) * seconds
            self._tallies[key] = Replay(workload, held).run(copies, *times)
        return self._tallies[key]

    def _observe(self, tally: Tally) -> _Rates:
        traffic = self._traffic
        outcomes = Counter(job.outcome for job in traffic.jobs)
        seen_late = outcomes["late"] / (len(traffic.jobs) - outcomes["failed"])
        unseen_late = self._replayed.late - tally.seen_late / max(
            tally.offered - tally.refused.total(), 1
        )
        labels = [
            j.correct for j in traffic.jobs if j.outcome == "on_time" and j.correct is not None
        ]
        wrong = labels.count(False) + _ESTIMATE_LABELS * self._replayed.wrong
        return _Rates(
            self._refused,
            outcomes["failed"] / len(traffic.jobs),
            seen_late + min(unseen_late, outcomes["running"] / len(traffic.jobs)),
            wrong / (len(labels) + _ESTIMATE_LABELS),
            fmean(self._durations or [0.0])
            * (self._replayed.mean_s or 1.0)
            / fmean(tally.seen_durations or [1.0]),
        )


def _rates(tally: Tally) -> _Rates:
    admitted = tally.offered - tally.refused.total()
    return _Rates(
        tally.refused.total() / max(tally.offered, 1),
        0.0,
        (admitted - tally.on_time) / max(admitted, 1),
        (tally.on_time - tally.hits) / max(tally.on_time, 1),
        fmean(tally.durations or [0.0]),
    )


def _corrected(rate: float, replayed: float, observed: float) -> float:
    """The replay's error on the present pool stays, or fades with the rate that it is part of."""
    error = (observed - replayed) * min((rate + 0.002) / (replayed + 0.002), 1.0)
    return min(max(rate + error, 0.0), 1.0)
