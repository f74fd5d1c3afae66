"""Sizes the replays, and corrects their results by what really happened."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from statistics import fmean
from typing import NamedTuple

from keelhaul.planning import outages, past_pool
from keelhaul.planning.plan import Forecast, Plan, PlanError, check_load, check_servers
from keelhaul.planning.replay import Replay, Tally
from keelhaul.planning.sample import outcome_of, whole_jobs, wrong_share
from keelhaul.planning.traces import JobTrace, Traffic
from keelhaul.planning.workload import Workload

# A replay measures about this many steps. A large pool is scaled down, with its traffic, to suit.
STEPS = 14_000
# More would add nothing to a small sample's accuracy.
_MOST_STEPS_A_JOB = 40
# A smaller pool queues more. So up to this many times the steps are run to keep the first number
# of slots, and the replay is cut short to keep the second.
_MOST_EXTRA, _ENOUGH_SLOTS, _LEAST_SLOTS = 1.6, 256, 48
# A trickle is scaled up to this share of the steps. A refused job's steps count for this much.
_LEAST_SHARE, _COST_OF_REFUSED = 0.1, 0.2
# An overload shows only once it has used up the deadlines' slack, so it lasts this many of them,
# up to the first time if it is cut short, and otherwise up to the second.
_DEADLINES, _LEAST_S, _LASTING_S = 4.0, 120.0, 900.0
# And this many jobs' times. A light load is replayed for longer, to collect its steps.
_JOB_TIMES, _MOST_S = 6.0, 1800.0
# Jobs also arrive for these shares of that time before it, while the router learns, and after it.
_LEAD_IN, _LEAD_OUT = 0.3, 0.08
# A smaller change, as a logarithm, would be lost in a replay's noise. So it is scaled from this.
_LEAST_CHANGE = 0.15
_FEW_REFUSED = 0.05
# A pool may be overloaded if this share of jobs is not on time. A smaller gain than this is noise.
_MANY_LATE, _LEAST_GAIN = 0.035, 0.015
# The replay's own estimate of rightness weighs as much as this many labels.
_ESTIMATE_LABELS = 10
# With fewer, the labels' standard error is often over 2 points.
_ENOUGH_LABELS = 400
# With fewer, it is often over 5.
_LEAST_LABELS = 100


class _Scenario(NamedTuple):
    servers: Mapping[str, float]
    load: float

    def distance(self, other: "_Scenario") -> float:
        pairs = [(self.load, other.load), *[(n, other.servers[m]) for m, n in self.servers.items()]]
        return max(abs(math.log((a + 1e-6) / (b + 1e-6))) for a, b in pairs)


class _Rates(NamedTuple):
    # Each is a share of the jobs that the ones before it leave.
    refused: float
    failed: float
    late: float
    wrong: float
    mean_s: float

    @property
    def not_on_time(self) -> float:
        return 1 - (1 - self.refused) * (1 - self.failed) * (1 - self.late)


def make_plan(
    traffic: Traffic,
    changed: Mapping[str, int],
    load: float,
    *,
    steps: int = STEPS,
    mapper: Callable[..., Iterable[Tally]] = map,
) -> Plan:
    """`mapper` may run the replays side by side."""
    traffic, doubts = past_pool.reconciled(traffic)
    present = _Scenario({model.name: model.mean_servers for model in traffic.models}, 1.0)
    check_servers(changed, [*present.servers])
    planned = _Scenario({m.name: m.servers for m in traffic.models} | {**changed}, check_load(load))
    if not any(model.servers and model.mean_servers for model in traffic.models):
        raise PlanError("A plan needs a model that is not paid for, with a server that is up.")
    if not (jobs := whole_jobs(traffic)):
        raise PlanError("A plan needs traffic that the present models have served.")
    workload, steps = Workload(traffic, jobs), min(steps, _MOST_STEPS_A_JOB * len(jobs))
    for name in changed:
        if not (present.servers[name] or name in workload.offered_models):
            raise PlanError(f"No server of {name!r} has been up lately, so its speed is unknown.")
    replay, offered = partial(_replay, workload, steps), traffic.accepted + sum(traffic.refused)
    if (refused := 1 - traffic.accepted / offered) > _FEW_REFUSED:
        # The router refuses some kinds of job before others, so the sample is short of those.
        first = _replay(workload, steps // 2, present)
        workload.weigh(first.refused, min(2 * _rates(first).refused / refused, 1.0))
    share = min(present.distance(planned) / _LEAST_CHANGE, 1.0)
    scenarios = [present]
    if share:
        far = {m: _between(n, planned.servers[m], 1 / share) for m, n in present.servers.items()}
        scenarios.append(_Scenario(far, _between(1.0, load, 1 / share)))
    tallies = [*mapper(replay, scenarios)]
    before, after = tallies[0], tallies[-1]
    observed = _observed(traffic, jobs, before, refused)
    expected = _corrected(after, before, observed)
    expected = _Rates(*[_between(a, b, share) for a, b in zip(observed, expected, strict=True)])
    here, there = (tally.worth.of_next_slots(planned.servers) for tally in (before, after))
    unpriced = _unpriced(workload, replay, scenarios[-1], after, offered / traffic.seconds)
    worths = {m: _between(here[m], there[m], share) + unpriced * after.worth.pace(m) for m in here}
    labelled = sum(job.correct is not None for job in traffic.jobs)
    doubts += outages.warnings(traffic, observed.not_on_time, _rates(before).not_on_time)
    return Plan(
        now=_shown(observed, present, offered / traffic.seconds),
        planned=_shown(expected, planned, offered / traffic.seconds),
        next_server={m.name: round(3600 * m.slots * worths[m.name], 1) for m in traffic.models},
        traffic_s=round(traffic.seconds, 1),
        sampled=len(traffic.jobs),
        labelled=labelled,
        rightness_is_estimate=labelled < _ENOUGH_LABELS,
        rightness_is_guess=labelled < _LEAST_LABELS,
        warnings=doubts,
    )


def _replay(workload: Workload, steps: int, scenario: _Scenario) -> Tally:
    slots = {model.name: model.slots * scenario.servers[model.name] for model in workload.models}
    all_slots, offered = sum(slots.values()), scenario.load * workload.parts_per_s()
    steps_per_s = min(offered, all_slots / workload.step_s + _COST_OF_REFUSED * offered)
    least_s = max(_JOB_TIMES * workload.job_s, min(_DEADLINES * workload.deadline_s, _LEAST_S))
    seconds = max(min(_DEADLINES * workload.deadline_s, _LASTING_S), least_s, steps / steps_per_s)
    # A whole number of repeats weighs the traffic's bursts fairly.
    seconds = workload.seconds * max(round(min(seconds, _MOST_S) / workload.seconds), 1)
    affordable = steps / (steps_per_s * seconds)
    scale = min(max(affordable, min(_ENOUGH_SLOTS / all_slots, _MOST_EXTRA * affordable)), 1.0)
    stretch = max(min(min(_LEAST_SLOTS / all_slots, 1.0) / scale, seconds / least_s), 1.0)
    seconds, scale = seconds / stretch, max(scale * stretch, _LEAST_SHARE * affordable)
    held = {name: max(round(scale * count), count > 0) for name, count in slots.items()}
    load = scenario.load * sum(held.values()) / all_slots
    times = [seconds * part for part in (_LEAD_IN, _LEAD_IN + 1, _LEAD_IN + 1 + _LEAD_OUT)]
    return Replay(workload, held).run(load, *times)


def _unpriced(
    workload: Workload,
    replay: Callable[[_Scenario], Tally],
    scenario: _Scenario,
    tally: Tally,
    jobs_per_s: float,
) -> float:
    """The jobs that a larger pool would save beyond its prices, for each further step it runs.

    Prices leave out the jobs that an overload sheds. But its gain is large enough to be measured.
    """
    if (rates := _rates(tally)).refused + rates.late < _MANY_LATE:
        return 0.0
    eased = replay(_Scenario(scenario.servers, scenario.load / math.exp(_LEAST_CHANGE)))
    before, after = (t.hits / max(t.admitted + t.refused.total(), 1) for t in (tally, eased))
    worths = tally.worth.of_next_slots(scenario.servers)
    slots = {m.name: m.slots * scenario.servers[m.name] for m in workload.models}
    priced = sum(worths[name] * count for name, count in slots.items())
    steps_per_s = sum(tally.worth.pace(name) * count for name, count in slots.items())
    if after - before < _LEAST_GAIN or not steps_per_s:
        return 0.0
    saved = (after - before) * scenario.load * jobs_per_s / _LEAST_CHANGE
    return max(saved - priced, 0.0) / steps_per_s


def _rates(tally: Tally) -> _Rates:
    return _Rates(
        refused=tally.refused.total() / max(tally.refused.total() + tally.admitted, 1),
        failed=0.0,
        late=(tally.admitted - tally.on_time) / max(tally.admitted, 1),
        wrong=(tally.on_time - tally.hits) / max(tally.on_time, 1),
        mean_s=fmean(tally.durations or [1.0]),
    )


def _observed(traffic: Traffic, whole: Sequence[JobTrace], tally: Tally, refused: float) -> _Rates:
    """The replay fills in what the sample cannot show: labels, and the ends of running jobs."""
    jobs, replayed = traffic.jobs, _rates(tally)
    outcomes = Counter(outcome_of(job, traffic.sampled_at) for job in jobs)
    unseen_late = tally.undecided_late / max(tally.admitted, 1)
    sound = len(jobs) - outcomes["failed"]
    labels = sum(job.outcome == "on_time" and job.correct is not None for job in whole)
    wrong = labels * wrong_share(whole) + _ESTIMATE_LABELS * replayed.wrong
    durations = [job.duration_s for job in jobs if job.duration_s is not None]
    mean_s = fmean(durations or [replayed.mean_s])
    if any(job.outcome == "running" for job in jobs) and durations and tally.seen_durations:
        mean_s *= replayed.mean_s / fmean(tally.seen_durations)
    return _Rates(
        refused=refused,
        failed=outcomes["failed"] / len(jobs),
        late=outcomes["late"] / sound + min(unseen_late, outcomes["running"] / sound),
        wrong=wrong / (labels + _ESTIMATE_LABELS),
        mean_s=mean_s,
    )


def _corrected(after: Tally, before: Tally, observed: _Rates) -> _Rates:
    """The replay's error on the present pool stays, or fades with the rate that it is part of."""
    rates, replayed = _rates(after), _rates(before)
    kept = [_ratio(new, old) for new, old in zip(rates[:4], replayed, strict=False)]
    if replayed.refused < observed.refused < before.full_share:
        # A full pool may refuse jobs that its replay lets in: it is warier of sessions, for one.
        kept[0] = min(kept[0], _ratio(after.full_share, before.full_share))
    corrected = [
        min(max(new + (real - old) * part, 0.0), 1.0)
        for part, new, old, real in zip(kept, rates, replayed, observed, strict=False)
    ]
    return _Rates._make([*corrected, rates.mean_s * observed.mean_s / replayed.mean_s])


def _ratio(new: float, old: float) -> float:
    return min((new + 0.002) / (old + 0.002), 1.0)


def _between(start: float, end: float, share: float) -> float:
    return start + share * (end - start)


def _shown(rates: _Rates, scenario: _Scenario, jobs_per_s: float) -> Forecast:
    shares, left = [], 1.0
    for rate in rates[:4]:
        shares.append(round(left * rate, 4))
        left *= 1 - rate
    refused, failed, late, wrong = shares
    return Forecast(
        *(round(1 - left, 4), refused, failed, late, wrong),
        mean_s=round(rates.mean_s, 3),
        jobs_per_s=round(scenario.load * jobs_per_s, 3),
        servers={name: round(count) for name, count in scenario.servers.items()},
    )
