"""A request's time limit, and what it may claim if it fails."""

import asyncio
from types import TracebackType

from keelhaul.jobs.problem import Problem, in_doubt, outcome_unknown, unavailable

# How long a request may take, beside its own wait. The rest of 10 s is slack for a busy process.
PATIENCE_S = 6.0
# More for a request that is passed on, so that a second node can be tried.
RELAY_S = 2.5


class RequestContext:
    """Its block ends in time, and says that nothing was done only if that is sure."""

    __slots__ = ("_limit", "cause", "doubtful_tries", "tenant", "until")

    def __init__(self, within_s: float, tenant: str | None = None) -> None:
        # Whose key made the request. None for an operator's key, or where there are no keys.
        self.tenant = tenant
        self.until = asyncio.get_running_loop().time() + within_s
        # The tries that may have taken effect, or may yet. Any one makes every refusal a 504.
        self.doubtful_tries = 0
        # The detail of the last node's refusal, which is repeated if the time runs out.
        self.cause = ""

    @property
    def in_doubt(self) -> bool:
        return self.doubtful_tries > 0

    @property
    def left_s(self) -> float:
        return self.until - asyncio.get_running_loop().time()

    async def __aenter__(self) -> "RequestContext":
        self._limit = await asyncio.timeout_at(self.until).__aenter__()
        return self

    async def __aexit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        try:
            await self._limit.__aexit__(kind, error, traceback)
        except TimeoutError:
            refusal = unavailable("The job's leader or a majority is out of reach.")
            if self.cause:
                refusal = Problem(503, "unavailable", self.cause)
            raise outcome_unknown() if self.in_doubt else refusal from None
        if self.in_doubt and isinstance(error, Problem):
            raise in_doubt(error) from None


def in_time(extra_s: float = 0.0) -> RequestContext:
    return RequestContext(PATIENCE_S + extra_s)
