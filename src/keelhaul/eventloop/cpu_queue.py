"""The one queue in which a process's requests wait for its CPU.

Each turn of the loop begins only so much work, so that timers and heartbeats stay punctual in a
flood. What does not fit waits, and is served by start-time fair queuing.

What a request costs cannot be told from its size, so it is also measured. The payers split a
share of the time that passes, and one that has spent more is held back. Admission control sheds
only jobs, so this must act first: the share shrinks as the process runs late, and is least before
any job is refused.

Reads of accepted jobs still come before new jobs. The share grows while they wait long, and before
one of them is refused, its tenant's new jobs are.
"""

import asyncio
import heapq
import time
import types
from collections import deque
from collections.abc import Awaitable, Callable, Generator
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

from keelhaul.eventloop.lately import Lately
from keelhaul.eventloop.pauses import PauseDetector
from keelhaul.eventloop.room import wait_for_turn

_T = TypeVar("_T")
# A tenant's kinds of work queue apart, so that its crowd of readers cannot hold up the cancel that
# would end the load.
Kind = Literal["reads", "lists", "feed", "feed waits", "events", "changes", "submits"]
# Nothing is charged to these, so they only take turns. Admission control limits new jobs, and the
# rest is for requests that have been let through already.
FreeKind = Literal["new jobs", "unpacking", "unpacking much", "drafts"]
Payer = tuple[str | None, Kind | FreeKind]

# To decode or unpack a byte of text, and do all that follows from it.
BYTE_S = 7.5e-9
FLOODED = "Requests arrive faster than this node can serve them."
_OVER_SHARE = "This key's requests take more than their share of the node's CPU."
_TURN_S = 0.008
# Accepted jobs can make a turn far longer than that. Requests that are charged for may then begin
# this part of it, or they would be left a sliver of the CPU, whatever their share.
_PART_OF_A_TURN, _MOST_STRETCH = 1 / 2, 8.0
# Of a core, for a process that is punctual and for one that is this late. While reads are overdue,
# the least is for each tenant that reads, and not for all together.
_MOST_SHARE, _LEAST_SHARE, _LATE_S = 0.9, 0.25, 0.025
# A tenant's reads are overdue once one has waited for the first time, and at risk after the second.
_OVERDUE_S, _AT_RISK_S = 1.0, 3.0
# What `refund` gives back of a request's cost. It stops short of all, so that there is still a
# bound, and at what a small job's read costs, so that it does not pay for large ones.
_REFUNDED_PART, _MOST_REFUND_S = 2 / 3, 0.001
# A payer may be this far ahead of its share, which is too brief a rush to get jobs refused.
_BURST_S = 0.25
# A crowd may have begun before its cost showed. That must not shut its tenant out for long.
_MOST_DEBT_S = 2 * _BURST_S
# Reading a request and writing its reply, which happen outside its handler.
_OVERHEAD_S = 0.0001
_POLL_S = 0.002
_SMOOTHING = 0.1
# An operator's key may read for any tenant that it names.
_MOST_ACCOUNTS = 20_000
# What other threads have spent for requests, in all.
_elsewhere_s = 0.0


def charge_caller(cpu_s: float) -> None:
    """Adds another thread's work to the cost of the request that is running."""
    global _elsewhere_s
    _elsewhere_s += cpu_s


@dataclass(slots=True)
class _Account:
    # Its debt is paid once each debtor has earned this much CPU time. None if it has no debt.
    paid_at_s: float | None = None
    # What a request has lately cost, and what was spent since the last one began.
    cost_s: float = 0.0
    spent_s: float = 0.0
    rests_until: float = 0.0
    # Whether `cost_s` is learned from requests as they end. Waits end in waves, so what was spent
    # between two beginnings may be the cost of hundreds.
    learns_at_the_end: bool = False


@dataclass(slots=True, order=True)
class _Line:
    """One payer's waiters, each with the cost that it expects, and since when it has waited."""

    # On the queue's virtual clock: when the first of them is due to start.
    start_s: float
    payer: Payer = field(compare=False)
    waiters: deque[tuple[asyncio.Future[bool], float, float]] = field(compare=False)


class CpuQueue:
    def __init__(self, late_s: Callable[[], float] = float) -> None:
        """`late_s` gives the process's load signal."""
        self._late_s = late_s
        # The queue's owner ticks it.
        self.pauses = PauseDetector()
        self._accounts: dict[Payer, _Account] = {}
        # Each line is either in the heap, or held back for its payer's debt.
        self._lines: dict[Payer, _Line] = {}
        self._heap: list[_Line] = []
        # A heap of the accounts in debt, each under a `paid_at_s` that it may since have raised.
        self._debtors: list[tuple[float, int, _Account]] = []
        # What one that had always been in debt would have earned by `_settled_at`.
        self._earned_s = self._settled_at = 0.0
        # These hold tenants.
        self._readers = Lately[str | None](1.0)
        self._overdue = Lately[str | None](0.25)
        self._at_risk = Lately[str | None](1.0)
        self._virtual_s = 0.0
        # The work that has begun in this turn of the loop.
        self._begun_s = 0.0
        # How many times `_TURN_S` of charged work fills this turn.
        self._stretch = 1.0
        self._is_ending = self._is_measuring = False

    @property
    def is_full(self) -> bool:
        """Whether even a payer with no debt would have to wait."""
        return self._begun_s >= _TURN_S

    def are_reads_at_risk(self, tenant: str | None) -> bool:
        """Whether new jobs must be refused to its keys. None stands for the operator's."""
        return tenant in self._at_risk.at(time.monotonic())

    def refund(self, payer: Payer) -> None:
        """For a request that is part of a job's own cost, which admission control limits."""
        if (account := self._accounts.get(payer)) is not None and account.paid_at_s is not None:
            account.paid_at_s -= min(_REFUNDED_PART * account.cost_s, _MOST_REFUND_S)

    def slip_in(self, cost_s: float) -> bool:
        """Whether a little work may be done at once. If not, it must take its turn."""
        if self._begun_s >= _TURN_S:
            return False
        self._begun_s += cost_s
        self._end_turn_soon()
        return True

    async def take_turn(self, payer: Payer, waited_s: float = 0.0, cost_s: float = 0.0) -> None:
        """Return when the work may begin. It counts for at least what the payer's last cost."""
        account = self._settled(payer)
        must_wait = self._must_wait(account)
        if payer[-1] == "reads":
            self._readers.note(self._settled_at, payer[0])
            if account is not None:
                account.learns_at_the_end = True
        if (line := self._lines.get(payer)) is None:
            if not (must_wait or self.is_full):
                self._begin(payer, account, cost_s)
                self._end_turn_soon()
                return
            line = self._lines[payer] = _Line(self._virtual_s, payer, deque())
            if must_wait:
                self._hold(line)
            else:
                heapq.heappush(self._heap, line)
        turn: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        line.waiters.append((turn, cost_s, self._settled_at))
        cause = _OVER_SHARE if must_wait else FLOODED
        await wait_for_turn(turn, waited_s, cause, self.pauses.awake_s)

    @types.coroutine
    def measure(
        self, work: Awaitable[_T], find_payer: Callable[[], Payer | None]
    ) -> Generator[Any, Any, _T]:
        """Await `work`, and charge for all the CPU that it takes, once it has a payer."""
        steps = work.__await__()
        resume: Callable[[Any], Any] = steps.send
        given, cpu_s, whole_s = None, 0.0, _OVERHEAD_S
        while True:
            is_outermost, self._is_measuring = not self._is_measuring, True
            began, has_ended = time.thread_time() + _elsewhere_s, True
            try:
                awaited, has_ended = resume(given), False
            except StopIteration as end:
                result: _T = end.value
                return result
            finally:
                # An error's traceback holds this frame, and the cycle would keep the request.
                given = None
                if is_outermost:
                    self._is_measuring = False
                    cpu_s += time.thread_time() + _elsewhere_s - began
                    if (payer := find_payer()) is not None:
                        account = self._charge(payer, cpu_s)
                        whole_s, cpu_s = whole_s + cpu_s, 0.0
                        if has_ended and account.learns_at_the_end:
                            account.cost_s += _SMOOTHING * (whole_s - account.cost_s)
            try:
                resume, given = steps.send, (yield awaited)
            except BaseException as error:
                resume, given = steps.throw, error
            del awaited

    def _charge(self, payer: Payer, cpu_s: float) -> _Account:
        if (account := self._settled(payer)) is None:
            if len(self._accounts) >= _MOST_ACCOUNTS:
                del self._accounts[next(iter(self._accounts))]
            account = self._accounts[payer] = _Account()
        self._add_debt(account, cpu_s)
        account.spent_s += cpu_s
        return account

    def _add_debt(self, account: _Account, cpu_s: float) -> None:
        if account.paid_at_s is None:
            account.paid_at_s = self._earned_s
            heapq.heappush(self._debtors, (self._earned_s, id(account), account))
        account.paid_at_s = min(account.paid_at_s + cpu_s, self._earned_s + _MOST_DEBT_S)

    def _must_wait(self, account: _Account | None) -> bool:
        return account is not None and (
            (account.paid_at_s or 0.0) > self._earned_s + _BURST_S
            or self._settled_at < account.rests_until
        )

    def _share(self) -> float:
        shortage = min(self._late_s() / _LATE_S, 1.0)
        least = _LEAST_SHARE
        if self._overdue.at(self._settled_at):
            tenants = min(len(self._readers.at(self._settled_at)), len(self._debtors))
            least = min(_LEAST_SHARE * max(tenants, 1), _MOST_SHARE)
        return _MOST_SHARE - shortage * (_MOST_SHARE - least)

    def _note_if_overdue(self, line: _Line) -> None:
        now, (_, _, since) = self._settled_at, line.waiters[0]
        if now - since > _OVERDUE_S and line.payer[-1] == "reads":
            self._overdue.note(now, line.payer[0])
            if now - since > _AT_RISK_S:
                self._at_risk.note(now, line.payer[0])

    def _settled(self, payer: Payer) -> _Account | None:
        """Splits the share of the time since the last call among all who were in debt."""
        now, debtors = time.monotonic(), self._debtors
        left_s, self._settled_at = (now - self._settled_at) * self._share(), now
        while debtors:
            due_s, name, account = debtors[0]
            if (needed_s := (due_s - self._earned_s) * len(debtors)) > left_s:
                self._earned_s += left_s / len(debtors)
                break
            left_s, self._earned_s = left_s - needed_s, due_s
            if account.paid_at_s is not None and account.paid_at_s > due_s:
                heapq.heapreplace(debtors, (account.paid_at_s, name, account))
            else:
                heapq.heappop(debtors)
                account.paid_at_s = None
        return self._accounts.get(payer)

    def _begin(self, payer: Payer, account: _Account | None, cost_s: float) -> float:
        """Returns the cost that was counted."""
        if account is not None:
            # Source code looks far dearer than it is, since its punctuation passes for JSON's. The
            # measured cost is doubled, as an executor decodes the text again.
            likely_s = min(cost_s, 2 * max(account.spent_s, account.cost_s))
            if likely_s > _TURN_S:
                # It fills a long turn by itself, so the others get as long after it.
                account.rests_until = self._settled_at + 2 * likely_s
            if not account.learns_at_the_end:
                account.cost_s += _SMOOTHING * (account.spent_s - account.cost_s)
            account.spent_s = _OVERHEAD_S
            self._add_debt(account, _OVERHEAD_S)
            cost_s = max(cost_s, account.cost_s)
        cost_s = max(cost_s, _OVERHEAD_S)
        # Every read takes a second turn to unpack its job.
        is_charged = account is not None or payer[-1] == "unpacking"
        self._begun_s += cost_s / self._stretch if is_charged else cost_s
        return cost_s

    def _end_turn_soon(self) -> None:
        """Call after waking waiters, so that their cost has shown by then."""
        if self._begun_s and not self._is_ending:
            self._is_ending = True
            asyncio.get_running_loop().call_soon(self._end_turn, time.thread_time())

    def _end_turn(self, began: float) -> None:
        due_s = _PART_OF_A_TURN * (time.thread_time() - began)
        self._stretch = min(max(due_s / _TURN_S, 1.0), _MOST_STRETCH)
        self._next_turn()

    def _next_turn(self) -> None:
        self._begun_s, self._is_ending = 0.0, False
        self._serve()

    def _serve(self) -> None:
        while self._heap and not self.is_full:
            line = heapq.heappop(self._heap)
            while line.waiters and line.waiters[0][0].done():
                line.waiters.popleft()
            if not line.waiters:
                del self._lines[line.payer]
                continue
            account = self._settled(line.payer)
            self._note_if_overdue(line)
            if self._must_wait(account):
                self._hold(line)
            else:
                turn, cost_s, _ = line.waiters.popleft()
                turn.set_result(True)
                self._virtual_s = line.start_s
                line.start_s += self._begin(line.payer, account, cost_s)
                heapq.heappush(self._heap, line)
        self._end_turn_soon()

    def _hold(self, line: _Line) -> None:
        asyncio.get_running_loop().call_later(_POLL_S, self._look_again, line)

    def _look_again(self, line: _Line) -> None:
        line.start_s = max(line.start_s, self._virtual_s)
        heapq.heappush(self._heap, line)
        self._serve()
