"""Lets steps' outputs onto a link no faster than they are committed.

Heartbeats and pings queue behind them, so a process that sent a burst as it came would count as
silent. Outputs cannot be refused, so they wait, and tenants and then their jobs take turns. As in
BBR, each commit measures the rate of delivery, and the window holds a second's worth.
"""

from collections import OrderedDict, deque
from collections.abc import Iterable
from typing import Generic, TypeVar

from keelhaul.jobs.records import StepDone
from keelhaul.jobs.step_ids import StepId

_T = TypeVar("_T")
_LEAST_BYTES = 1 << 20
_QUEUE_S, _QUEUE_SYNCS = 1.0, 4


class OutputWindow(Generic[_T]):
    def __init__(self) -> None:
        # By tenant and key hash. A job's outputs must stay in order.
        self._waiting = OrderedDict[str, OrderedDict[bytes, deque[_T]]]()
        # Each one's size, when it was sent, and what had been committed by then.
        self._sent: dict[tuple[bytes, StepId], tuple[int, float, int]] = {}
        self._sent_bytes = self._committed_bytes = 0
        self._limit = float(_LEAST_BYTES)
        self._stale_at = 0.0

    def is_free(self) -> bool:
        """Whether an output may be sent without waiting for its turn."""
        return self._sent_bytes < self._limit and not self._waiting

    def hold(self, tenant: str, key_hash: bytes, output: _T) -> None:
        self._waiting.setdefault(tenant, OrderedDict()).setdefault(key_hash, deque()).append(output)

    def take(self) -> _T | None:
        """The held output whose turn it is, if there is room."""
        if not self._waiting or self._sent_bytes >= self._limit:
            return None
        tenant, jobs = self._waiting.popitem(last=False)
        key_hash, outputs = jobs.popitem(last=False)
        output = outputs.popleft()
        if outputs:
            jobs[key_hash] = outputs
        if jobs:
            self._waiting[tenant] = jobs
        return output

    def note_sent(self, now: float, record: StepDone) -> None:
        if now > self._stale_at:
            self._limit = _LEAST_BYTES
        self._sent[record.key_hash, record.step] = len(record.body), now, self._committed_bytes
        self._sent_bytes += len(record.body)

    def note_committed(
        self, now: float, key_hash: bytes, step: StepId, sync_s: float = 0.0
    ) -> None:
        """`sync_s` is the time that disks take, in which text does not queue on links."""
        if (sent := self._sent.pop((key_hash, step), None)) is None:
            return
        size, sent_at, before = sent
        self._sent_bytes -= size
        self._committed_bytes += size
        horizon_s = max(_QUEUE_S, _QUEUE_SYNCS * sync_s)
        rate = (self._committed_bytes - before) / max(now - sent_at, 0.001)
        self._limit, self._stale_at = max(rate * horizon_s, _LEAST_BYTES), now + horizon_s

    def forget(self, tenant: str, key_hash: bytes, steps: Iterable[StepId]) -> None:
        """The job has left, and nothing more will be heard of these steps."""
        for step in steps:
            if (sent := self._sent.pop((key_hash, step), None)) is not None:
                self._sent_bytes -= sent[0]
        if (jobs := self._waiting.get(tenant)) is not None:
            jobs.pop(key_hash, None)
            if not jobs:
                del self._waiting[tenant]
