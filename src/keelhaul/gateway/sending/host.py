"""What the gateway needs from the process that it runs in."""

from collections.abc import Awaitable
from typing import Protocol, TypeVar

from keelhaul.admission.load import LoadSignal
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.gateway.sending.draft_feed import DraftFeed
from keelhaul.gateway.sending.earlier_sessions import Partitions
from keelhaul.jobs.problem import Problem
from keelhaul.leader.protocol import Profile
from keelhaul.money.funds import Funds
from keelhaul.peers.requests import Request

_T = TypeVar("_T")


class Host(Partitions, Protocol):
    profile: Profile
    load: LoadSignal
    cpu: CpuQueue
    funds: Funds

    def drafts(self, number: int) -> DraftFeed:
        """Where that partition's provisional text arrives."""

    def ask(
        self, number: int, request: Request, result: type[_T], wait_s: float = 0.0
    ) -> Awaitable[_T]:
        """Have a partition serve a request, in whichever process keeps it."""

    def ask_any_node(self, number: int, request: Request, result: type[_T]) -> Awaitable[_T]:
        """As `ask`, but it goes on while this process's node can serve no client."""

    async def wait_for_balances(self, within_s: float) -> None:
        """Returns once `funds` has any, or after this long."""

    def give_up(self, key_hash: bytes) -> None:
        """Stops the job here, if this process runs it and has lost touch with its leader."""

    def quota_refusal(self, tenant: str) -> Problem | None:
        """For a request that makes no job, and so meets no leader."""

    def count_forwarded(self, tenant: str, model: str, tokens: int) -> None:
        """Toward the tenant's quota and usage, and the metrics."""

    def stir(self, now: float) -> None:
        """Call whenever there was work to do."""
