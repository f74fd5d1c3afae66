"""Holds a tenant's requests back while they take the CPU that everybody's jobs need.

What a request costs cannot be told from its size, so it is measured. Each tenant earns a share of
the time that passes, and one that has spent more waits. Admission control sheds only jobs, so this
must act first: the share shrinks as the process runs late, and is least before any job is refused.
"""

import asyncio
import time
import types
from collections import deque
from collections.abc import Awaitable, Callable, Generator
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

from keelhaul.eventloop.room import wait_for_turn

_T = TypeVar("_T")
# A tenant's kinds of request are paced apart, so that its crowd of readers cannot hold up the
# cancel that would end the load.
Kind = Literal["reads", "lists", "feed", "feed waits", "events", "changes", "submits"]
Payer = tuple[str | None, Kind]

# Of a core, for a process that is punctual and for one that is this late. The least is more than
# reading each job's result takes, so an overload of jobs does not keep callers from their answers.
_MOST_SHARE, _LEAST_SHARE, _LATE_S = 0.9, 0.25, 0.025
# A tenant may be this far ahead of its share, which is too brief a rush to get jobs refused.
_BURST_S = 0.25
# A crowd may have begun before its cost showed. That must not shut its tenant out for long.
_MOST_DEBT_S = 2 * _BURST_S
# Reading a request and writing its reply, which happen outside its handler.
_OVERHEAD_S = 0.0001
_POLL_S = 0.002
# The most work that is let through at once.
_BATCH_S = 0.015
_SMOOTHING = 0.1
_OVER_SHARE = "This key's requests take more than their share of the node's CPU."


@dataclass(slots=True)
class _Account:
    # In CPU time, as of `settled_at`.
    debt_s: float = 0.0
    settled_at: float = 0.0
    # What a request has lately cost, and what was spent since the last one began.
    cost_s: float = 0.0
    spent_s: float = 0.0
    waiters: deque[asyncio.Future[bool]] = field(default_factory=deque)

    def begin_request(self) -> None:
        self.cost_s += _SMOOTHING * (self.spent_s - self.cost_s)
        self.spent_s = _OVERHEAD_S
        self.debt_s += _OVERHEAD_S


class Pacer:
    def __init__(self, late_s: Callable[[], float] = float) -> None:
        """`late_s` gives the process's load signal."""
        self._late_s = late_s
        # Tenants are those of keys, so there are no more than the settings have named.
        self._accounts: dict[Payer, _Account] = {}
        self._queues = 0
        self._is_measuring = False

    async def take_turn(self, payer: Payer, waited_s: float = 0.0) -> None:
        """Return when the tenant may begin another request."""
        loop, account = asyncio.get_running_loop(), self._settled(payer)
        if not account.waiters:
            if account.debt_s <= _BURST_S:
                account.begin_request()
                return
            self._queues += 1
            loop.call_later(_POLL_S, self._let_through, payer, loop.time(), 0.0)
        turn: asyncio.Future[bool] = loop.create_future()
        account.waiters.append(turn)
        await wait_for_turn(turn, waited_s, _OVER_SHARE)

    @types.coroutine
    def measure(
        self, work: Awaitable[_T], find_payer: Callable[[], Payer | None]
    ) -> Generator[Any, Any, _T]:
        """Await `work`, and charge for all the CPU that it takes, once it has a payer."""
        steps = work.__await__()
        resume: Callable[[Any], Any] = steps.send
        given, cpu_s = None, 0.0
        while True:
            is_outermost, self._is_measuring = not self._is_measuring, True
            began = time.thread_time()
            try:
                awaited = resume(given)
            except StopIteration as end:
                result: _T = end.value
                return result
            finally:
                # An error's traceback holds this frame, and the cycle would keep the request.
                given = None
                if is_outermost:
                    self._is_measuring = False
                    cpu_s += time.thread_time() - began
                    if (payer := find_payer()) is not None:
                        self._charge(payer, cpu_s)
                        cpu_s = 0.0
            try:
                resume, given = steps.send, (yield awaited)
            except BaseException as error:
                resume, given = steps.throw, error
            del awaited

    def _charge(self, payer: Payer, cpu_s: float) -> None:
        account = self._settled(payer)
        account.debt_s = min(account.debt_s + cpu_s, _MOST_DEBT_S)
        account.spent_s += cpu_s

    def _share(self) -> float:
        """The payers that wait split it."""
        shortage = min(self._late_s() / _LATE_S, 1.0)
        return (_MOST_SHARE - shortage * (_MOST_SHARE - _LEAST_SHARE)) / max(self._queues, 1)

    def _settled(self, payer: Payer) -> _Account:
        if (account := self._accounts.get(payer)) is None:
            account = self._accounts[payer] = _Account()
        now = time.monotonic()
        account.debt_s = max(account.debt_s - (now - account.settled_at) * self._share(), 0.0)
        account.settled_at = now
        return account

    def _let_through(self, payer: Payer, since: float, allowed_s: float) -> None:
        """A request's cost shows only later, so each is taken to cost what the last ones did."""
        loop, account = asyncio.get_running_loop(), self._settled(payer)
        now, waiters = loop.time(), account.waiters
        allowed_s = min(allowed_s + (now - since) * self._share(), _BATCH_S)
        cost_s = min(max(account.cost_s, _OVERHEAD_S), _BATCH_S)
        while waiters:
            if not waiters[0].done():
                if allowed_s <= 0 or account.debt_s > _BURST_S:
                    loop.call_later(_POLL_S, self._let_through, payer, now, allowed_s)
                    return
                allowed_s -= cost_s
                account.begin_request()
                waiters[0].set_result(True)
            waiters.popleft()
        self._queues -= 1
