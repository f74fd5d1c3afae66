"""Promises about what nodes say of the pool and of each other."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator

from keelhaul_chaos.checks.history import CLOCK_SKEW_S, History, Violation

RELEASE_S = 5.0


def released_in_time(history: History) -> Iterator[Violation]:
    """Nothing is reserved 5 s after a server falls silent or a request ends."""
    starts, ends = defaultdict(list), defaultdict(list)
    for attempt in history.attempts:
        starts[attempt.server].append(attempt.start)
        ends[attempt.server].append(attempt.end)
    ended = {server: sorted(times) for server, times in ends.items()}

    for sample in history.samples:
        since = sample.sent - RELEASE_S
        silent = history.timeline.throughout(since, sample.answered)
        # A request may fail to reach a faulty server's record, or die with it.
        unsure = history.timeline.touching(since, sample.answered + 60)
        unrecorded = {url for f in unsure for url in (*f.faulty_servers, *f.silent_servers)}
        for url, (running, reserved) in sample.busy.items():
            server = history.server_behind.get(url, url)
            if reserved == 0:
                continue
            # A request on its way to the server is a silent one, so it too may count for 5 s.
            begun = bisect_right(starts[server], sample.answered + RELEASE_S)
            requests = begun - bisect_left(ended.get(server, ()), since - CLOCK_SKEW_S)
            if reserved < 0:
                why = "which is negative"
            elif fault := next((f for f in silent if server in f.silent_servers), None):
                why = f"{sample.sent - fault.start:.1f} s into {fault.kind}"
            elif not running:
                why = "for no running request"
            elif running > requests and server not in unrecorded:
                why = f"for {running} requests, with {requests} there within 5 s"
            else:
                continue
            yield Violation(sample.sent, server, f"{sample.node} showed {reserved} reserved, {why}")


def pool_is_honest(history: History) -> Iterator[Violation]:
    """A node in a minority refuses to sum the pool, and a majority leaves that node out."""
    for sample in history.samples:
        if sample.status != 200:
            continue
        for fault in history.timeline.throughout(sample.sent - RELEASE_S, sample.answered):
            if sample.node in fault.isolated:
                yield Violation(sample.sent, sample.node, f"summed the pool during {fault.kind}")
            elif counted := sorted(set(fault.isolated) - set(sample.missing_nodes)):
                yield Violation(sample.sent, sample.node, f"counted {counted} during {fault.kind}")


def nodes_shown_truly(history: History) -> Iterator[Violation]:
    """A sound node shows another as up if it is sound, and as down 5 s after it was cut off."""
    timeline = history.timeline
    for sample in history.cluster_samples:
        span = sample.sent - RELEASE_S, sample.answered
        if timeline.hindered(sample.node, *span):
            continue
        gone = {node for fault in timeline.throughout(*span) for node in fault.isolated}
        for node, state in sample.states.items():
            sound = not timeline.hindered(node, *span)
            if (sound and state != "up") or (node in gone and state != "down"):
                yield Violation(sample.sent, node, f"{sample.node} showed it {state}")


def nothing_left(history: History) -> Iterator[Violation]:
    """When all jobs have ended, every node shows an idle pool."""
    final = {sample.node: sample for sample in history.samples if sample.final}
    for node in history.run.nodes:
        sample = final.get(node)
        if sample is None or sample.status != 200:
            yield Violation(history.run.start + history.run.load_s, node, "no last pool sample")
        elif sample.busy or sample.missing_nodes:
            busy = dict(list(sample.busy.items())[:3])
            what = f"(running, reserved) {busy}, missing nodes {sample.missing_nodes}"
            yield Violation(sample.sent, node, what)
