"""Daily totals of tokens and money, by tenant and model, from which tenants can be billed.

Each process sends what it has counted as numbered batches, one at a time. A day's page holds the
totals beside the number of each process's last batch, so that a repeat counts once.
"""

import msgspec
from msgspec.structs import astuple

from keelhaul.jobs.compression import compress, decompress
from keelhaul.money.amounts import UNITS

# An operator's key may name any tenant, and a day's page is written whole at each change.
MOST_ROWS_A_DAY = 50_000
OTHER_TENANTS = "(others)"


class Sums(msgspec.Struct, array_like=True, gc=False):
    """They are stored by position. Money is in `UNITS`."""

    # Of the outputs that were committed, and the forwarded requests that were answered.
    answers: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    # The part of those that a tenant may be shown.
    own_cached_tokens: int = 0
    output_tokens: int = 0
    cost: int = 0
    # Of all requests, whatever became of their outputs.
    all_prompt_tokens: int = 0
    all_output_tokens: int = 0
    all_cost: int = 0
    # What paid requests that ended with no usage may have cost at most.
    worst_case_cost: int = 0

    def __add__(self, other: "Sums") -> "Sums":
        return Sums(*map(sum, zip(astuple(self), astuple(other), strict=True)))


class Bill(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one output adds to the `Sums` of the same names, if it is committed."""

    prompt_tokens: int
    cached_tokens: int
    own_cached_tokens: int
    output_tokens: int
    cost: int


# In UTC, such as "2027-01-31", so that days sort as text.
Day = str
# By tenant, and then by the name that the model had.
Table = dict[str, dict[str, Sums]]


class Batch(msgspec.Struct, frozen=True, array_like=True):
    # Drawn at random as the process starts.
    process: int
    number: int
    day: Day
    table: Table


class UsageRow(msgspec.Struct):
    """One tenant's use of one model on one day in UTC. Money is in the unit of `cost`."""

    day: Day
    tenant: str
    model: str
    # These five count committed steps, and embedding and rerank requests that were answered.
    answers: int
    prompt_tokens: int
    # A part of `prompt_tokens`.
    cached_tokens: int
    output_tokens: int
    cost: float
    # Further requests, whose outputs were not kept: failed attempts, copies, audits and grades.
    discarded_prompt_tokens: int
    discarded_output_tokens: int
    discarded_cost: float
    # The most that requests may have cost whose servers never said. It is in neither other sum.
    worst_case_cost: float


class Tally:
    """What one process has counted, until that is known to be committed."""

    def __init__(self, process: int) -> None:
        self._process, self._number = process, 0
        self._table: Table = {}
        # By day: what waits for the batch before it.
        self._unsent: dict[Day, Table] = {}
        self._batch: Batch | None = None

    @property
    def is_empty(self) -> bool:
        return not (self._table or self._unsent or self._batch)

    def of(self, tenant: str, model: str) -> Sums:
        """For the caller to add to at once."""
        try:
            return self._table[tenant][model]
        except KeyError:
            return self._table.setdefault(tenant, {}).setdefault(model, Sums())

    def count_answer(self, tenant: str, model: str, bill: Bill) -> None:
        sums = self.of(tenant, model)
        sums.answers += 1
        sums.prompt_tokens += bill.prompt_tokens
        sums.cached_tokens += bill.cached_tokens
        sums.own_cached_tokens += bill.own_cached_tokens
        sums.output_tokens += bill.output_tokens
        sums.cost += bill.cost

    def next_batch(self, today: Day) -> Batch | None:
        """It is the same one until `note_committed`. All counted since the last call is today's."""
        if self._table:
            _add(self._unsent.setdefault(today, {}), self._table)
            self._table = {}
        if self._batch is None and self._unsent:
            day, self._number = min(self._unsent), self._number + 1
            self._batch = Batch(self._process, self._number, day, self._unsent.pop(day))
        return self._batch

    def note_committed(self) -> None:
        self._batch = None


class Page(msgspec.Struct, array_like=True):
    """One day, as it is committed."""

    table: Table = {}
    # By process.
    last_batches: dict[int, int] = {}

    @classmethod
    def unpack(cls, body: bytes) -> "Page":
        return msgspec.msgpack.decode(decompress(body), type=cls) if body else cls()

    def pack(self) -> bytes:
        return compress(msgspec.msgpack.encode(self))

    def numbers(self) -> dict[int, int]:
        return dict(self.last_batches)

    def take(self, batch: Batch) -> bool:
        """Returns whether it was new."""
        if is_new := batch.number > self.last_batches.get(batch.process, 0):
            self.last_batches[batch.process] = batch.number
            _add(self.table, batch.table)
        return is_new

    def rows(self, day: Day, tenant: str | None, *, is_for_tenant: bool) -> list[UsageRow]:
        return [
            _row(day, name, model, sums, is_for_tenant=is_for_tenant)
            for name in (sorted(self.table) if tenant is None else [tenant])
            for model, sums in sorted(self.table.get(name, {}).items())
        ]


def _add(table: Table, more: Table) -> None:
    room = MOST_ROWS_A_DAY - sum(map(len, table.values()))
    for tenant, models in more.items():
        own = table.setdefault(tenant if room > 0 or tenant in table else OTHER_TENANTS, {})
        for model, sums in models.items():
            room -= model not in own
            own[model] = own[model] + sums if model in own else sums + Sums()


def _row(day: Day, tenant: str, model: str, sums: Sums, *, is_for_tenant: bool) -> UsageRow:
    # A request that ended just before midnight may be committed just after it.
    return UsageRow(
        day,
        tenant,
        model,
        sums.answers,
        sums.prompt_tokens,
        sums.own_cached_tokens if is_for_tenant else sums.cached_tokens,
        sums.output_tokens,
        sums.cost / UNITS,
        max(sums.all_prompt_tokens - sums.prompt_tokens, 0),
        max(sums.all_output_tokens - sums.output_tokens, 0),
        max(sums.all_cost - sums.cost, 0) / UNITS,
        sums.worst_case_cost / UNITS,
    )
