"""Checks that only some scenarios make: targets, where the others are promises."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import median

from keelhaul_chaos.checks.history import History, Violation
from keelhaul_chaos.figures import cause_of_miss, cost_of, meant_to_finish, misses

FAIL_OVER_S = 1.5
EXTRA_MISSES = 0.03


def quick_fail_over(history: History) -> Iterator[Violation]:
    """After a minority is lost, every shard takes writes again within 1.5 s."""
    for fault in history.timeline.faults:
        stall_s = cost_of(fault, history).stall_s
        if stall_s is None or stall_s > FAIL_OVER_S:
            yield Violation(fault.start, fault.kind, f"an acknowledgement took {stall_s} s")


def few_extra_misses(history: History) -> Iterator[Violation]:
    """The minute after a fault has at most 3 points more misses than a calm one before it."""
    for fault in history.timeline.faults[:1]:
        # Jobs of the last seconds before the fault are still running when it comes.
        calm = misses(history.offered(fault.start - 75, fault.start - 15)).rate
        rough = misses(history.offered(fault.start - 15, fault.start + 45)).rate
        rough = max(rough, cost_of(fault, history).next_minute.rate)
        if rough > calm + EXTRA_MISSES:
            yield Violation(fault.start, fault.kind, f"missed {rough:.1%}, after {calm:.1%}")


def none_failed(history: History) -> Iterator[Violation]:
    """No job fails."""
    for job in filter(meant_to_finish, history.jobs):
        if cause_of_miss(job) == "failed":
            yield job.violation(job.offer.at, f"{job.ending and job.ending[1].error_code}")


def none_refused(history: History) -> Iterator[Violation]:
    """No job is refused."""
    for job in filter(meant_to_finish, history.jobs):
        if cause_of_miss(job) == "refused":
            yield job.violation(job.offer.at, job.submits[-1].code)


def served_while_copying(history: History) -> Iterator[Violation]:
    """Some node was up for 10 s before it had all ended jobs, so that state was put to the test."""
    times: dict[str, list[float]] = defaultdict(list)
    for sample in history.cluster_samples:
        for node in sample.copying:
            if sample.states[node] == "up":
                times[node].append(sample.sent)
    if not any(max(seen) - min(seen) >= 10 for seen in times.values()):
        yield Violation(history.run.start, "run", "no node was up and copying for 10 s")


def copied_throughout(history: History) -> Iterator[Violation]:
    """Some node still lacked ended jobs in the last 5 s of each kill, so the copy outlasted it."""
    for fault in history.timeline.faults:
        late = [s for s in history.cluster_samples if fault.end - 5 <= s.sent < fault.end]
        if fault.kind == "kill" and not any(sample.copying for sample in late):
            yield Violation(fault.end, fault.kind, "no node was still copying")


def no_retry_storm(history: History) -> Iterator[Violation]:
    """While servers fail, they get under twice the requests that they got before."""
    for fault in history.timeline.faults:
        if fault.faulty_servers:
            during = sum(fault.start <= a.start < fault.end for a in history.attempts)
            before = sum(fault.start - 5 <= a.start < fault.start for a in history.attempts)
            ratio = during / (fault.end - fault.start) / max(1, before / 5)
            if ratio >= 2:
                yield Violation(fault.start, fault.kind, f"{ratio:.1f} times the requests")


def healthy_servers_stay_up(history: History) -> Iterator[Violation]:
    """No server is shown as down unless it failed in the last 30 s."""
    for sample in history.samples:
        faults = history.timeline.touching(sample.sent - 30, sample.answered)
        failed = {url for fault in faults for url in fault.silent_servers + fault.faulty_servers}
        for url in sample.down:
            if history.server_behind.get(url, url) not in failed:
                yield Violation(sample.sent, url, f"{sample.node} showed it down")


def levels_off(history: History) -> Iterator[Violation]:
    """Memory, descriptors, disk use and metric series grow under 15% in a run's second half."""
    for node in history.run.nodes:
        prints = [footprint for footprint in history.footprints if footprint.node == node]
        sixth = len(prints) // 6
        if not sixth:
            yield Violation(history.run.start, node, "too few samples")
            continue
        for name in ("memory_bytes", "descriptors", "disk_bytes", "metric_series"):
            values = [getattr(footprint, name) for footprint in prints]
            middle, last = median(values[2 * sixth : 4 * sixth]), median(values[-2 * sixth :])
            if last > 1.15 * middle:
                yield Violation(prints[-1].at, node, f"{name} went from {middle} to {last}")


def descriptors_return(history: History) -> Iterator[Violation]:
    """At rest after the load, a node has at most 1.5 times the descriptors that it had before."""
    for node in history.run.nodes:
        first, *_, last = (f for f in history.footprints if f.node == node)
        if last.descriptors > 1.5 * first.descriptors:
            yield Violation(last.at, node, f"from {first.descriptors} to {last.descriptors}")
