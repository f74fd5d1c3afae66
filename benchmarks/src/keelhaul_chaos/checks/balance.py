"""Targets for how work spreads over the servers of one model."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate
from statistics import median

from keelhaul_chaos.checks.history import History, Violation
from keelhaul_chaos.record import Fault


def no_herd(history: History) -> Iterator[Violation]:
    """No server has more requests than slots, or twice its share of the busiest two seconds."""
    changes: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for attempt in history.attempts:
        # A server learns of a closed request a moment after its slot was given out again.
        changes[attempt.server] += [(attempt.start, 1), (attempt.end - 0.1, -1)]
    [(second, _)] = Counter(int(attempt.start) for attempt in history.attempts).most_common(1)
    counts = _requests(history, second - 0.5, second + 1.5)
    for url, server in history.servers.items():
        peak = max(accumulate(change for _, change in sorted(changes[url])), default=0)
        usual = _peers_median(history, url, counts)
        if peak > server.slots or counts[url] > 2 * usual + 5:
            what = f"{peak} at once; {counts[url]} requests beside its peers' {usual}"
            yield Violation(second, url, what)


def only_trials(history: History) -> Iterator[Violation]:
    """After 5 s a failing server gets under a quarter of what its peers get."""
    for fault, url in _struck(history):
        counts = _requests(history, fault.start + 5, fault.end)
        if counts[url] > (usual := _peers_median(history, url, counts)) / 4:
            yield Violation(fault.start, url, f"{counts[url]} requests beside its peers' {usual}")


def regains_its_share(history: History) -> Iterator[Violation]:
    """In a run's last 15 s, a healed server gets over half of what its peers get."""
    end = history.run.start + history.run.load_s
    counts = _requests(history, end - 15, end)
    for _, url in _struck(history):
        if counts[url] <= (usual := _peers_median(history, url, counts)) / 2:
            yield Violation(end, url, f"{counts[url]} requests beside its peers' {usual}")


def fills_no_further(history: History) -> Iterator[Violation]:
    """Over the 10 s after it is healed, a server holds at most twice its peers' reserved tokens."""
    for fault, url in _struck(history):
        tokens: Counter[str] = Counter()
        for sample in history.samples:
            if fault.end <= sample.sent < fault.end + 10:
                tokens.update({server: round(held) for server, (_, held) in sample.busy.items()})
        if tokens[url] > 2 * (usual := _peers_median(history, url, tokens)):
            yield Violation(fault.end, url, f"{tokens[url]} tokens beside its peers' {usual}")


def _struck(history: History) -> Iterator[tuple[Fault, str]]:
    for fault in history.timeline.faults:
        for url in fault.silent_servers + fault.faulty_servers:
            yield fault, url


def _requests(history: History, start: float, end: float) -> Counter[str]:
    return Counter(attempt.server for attempt in history.attempts if start <= attempt.start < end)


def _peers_median(history: History, url: str, counts: Counter[str]) -> float:
    model = history.servers[url].model
    peers = [counts[s.url] for s in history.servers.values() if s.model == model and s.url != url]
    return median(peers or [counts[url]])
