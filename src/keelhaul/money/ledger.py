"""The committed record of what each paid model has cost, and may yet cost, in the last day.

A request counts at its worst case from before it is sent until its process reports its end, and at
its real cost for a day from then. So it counts for a day from whenever its server billed it.
Times are on the first partition's clock, which may lose time but never gains any.
"""

import math
from collections.abc import Collection, Sequence

import msgspec

from keelhaul.config.schema import Cost, Model
from keelhaul.money.amounts import UNITS, Balance

DAY_S = 86_400
_PERIOD_S = 600
_PERIODS_A_DAY = DAY_S // _PERIOD_S
# The extra period is for a server that goes on with a request that was closed.
_SPENDING_COUNTS = _PERIODS_A_DAY + 1
# The requests of a process that has died may run on for an hour.
_LOAN_COUNTS = _SPENDING_COUNTS + 3600 // _PERIOD_S
# The pace leaves the rest to the steps that can run nowhere else.
_PACED_SHARE = 0.95


class Statement(msgspec.Struct, frozen=True, array_like=True):
    """What one process has to say about one model. It gives totals, so any may be lost."""

    name: str
    # The prices at which `wanted` was worked out.
    cost: Cost | None
    # All that its ended requests have cost, and how much of that it knows to be committed.
    spent: int
    recorded: int
    # The worst case of its open requests, and of each that it would like to send.
    held: int
    wanted: list[int]


class Report(msgspec.Struct, frozen=True, array_like=True):
    # Drawn at random as the process starts.
    holder: int
    sequence: int
    # By the model's permanent id.
    statements: dict[int, Statement]


# By the model's id: whether each wanted request may be sent.
Grants = dict[int, list[bool]]


class _Loan(msgspec.Struct, frozen=True, array_like=True):
    sequence: int
    spent: int
    held: int
    # When its holder last reported.
    period: int


class _Account(msgspec.Struct, array_like=True):
    name: str
    # By period.
    spent: dict[int, int] = {}
    # By holder.
    loans: dict[int, _Loan] = {}


def paced_share(periods: int = 1) -> float:
    """The most of a budget that steps with another way to run may use in so many periods.

    A surge may have 9% in ten minutes, and a busy afternoon two thirds in six hours.
    """
    return _PACED_SHARE * min(math.log1p(periods / 2) / math.log1p(_PERIODS_A_DAY / 2), 1.0)


class Ledger:
    """One revision in the making. Its grants count only once `pack()` is committed."""

    def __init__(
        self, body: bytes, clock_s: float, models: Sequence[Model], *, is_suspended: bool = False
    ) -> None:
        self._accounts = msgspec.msgpack.decode(body, type=dict[int, _Account]) if body else {}
        self._period = int(clock_s // _PERIOD_S)
        self._paid = {model.id: model for model in models if model.cost is not None}
        self._is_suspended = is_suspended
        self._follow_renames()
        for number, account in list(self._accounts.items()):
            spent, loans, now = account.spent.items(), account.loans.items(), self._period
            account.spent = {then: each for then, each in spent if now - then <= _SPENDING_COUNTS}
            account.loans = {key: each for key, each in loans if now - each.period <= _LOAN_COUNTS}
            if not (account.spent or account.loans):
                del self._accounts[number]
        # A model that has spent only under an earlier id needs an account too, to note its name.
        names = {each.name for number, each in self._accounts.items() if number not in self._paid}
        for number, model in self._paid.items():
            if model.name in names:
                self._accounts.setdefault(number, _Account(model.name))

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self._accounts) if self._accounts else b""

    def take(self, report: Report) -> Grants:
        return {
            number: self._take(report, number, each) for number, each in report.statements.items()
        }

    def balances(self, in_touch: Collection[int]) -> dict[str, Balance]:
        """By name. `in_touch` has the holders that have reported lately."""
        return {model.name: self._balance(model, in_touch) for model in self._paid.values()}

    def _follow_renames(self) -> None:
        """What a model has spent under an earlier id is found by name, so that is renamed too."""
        accounts, paid = self._accounts.items(), self._paid
        renamed = {each.name: paid[number].name for number, each in accounts if number in paid}
        for number, account in accounts:
            old = account.name
            account.name = paid[number].name if number in paid else renamed.get(old, old)

    def _take(self, report: Report, number: int, statement: Statement) -> list[bool]:
        account = self._accounts.setdefault(number, _Account(statement.name))
        last = account.loans.get(report.holder, _Loan(0, statement.recorded, 0, self._period))
        if report.sequence <= last.sequence:
            return [False] * len(statement.wanted)
        if (added := statement.spent - last.spent) > 0:
            account.spent[self._period] = account.spent.get(self._period, 0) + added
        free, held, grants = -1, statement.held, []
        if statement.wanted and (model := self._paid.get(number)) and model.cost == statement.cost:
            free = self._balance(model, ()).free + last.held - held
        for amount in statement.wanted:
            grants.append(amount <= free)
            if grants[-1]:
                free, held = free - amount, held + amount
        # A report that changes nothing needs no commit. One that is granted anything must outrank
        # all earlier ones, which know nothing of those requests.
        if any(grants) or _Loan(last.sequence, statement.spent, held, self._period) != last:
            loan = _Loan(report.sequence, statement.spent, held, self._period)
            account.loans[report.holder] = loan
        return grants

    def _balance(self, model: Model, in_touch: Collection[int]) -> Balance:
        budget = 0 if self._is_suspended else int((model.budget_per_day or 0) * UNITS)
        by_age, held = [0] * (_LOAN_COUNTS + 1), 0
        for number, account in self._accounts.items():
            # A change that leaves a model's identity in doubt gives it a new id, but no new money.
            if number == model.id or (account.name == model.name and number not in self._paid):
                for period, amount in account.spent.items():
                    by_age[max(self._period - period, 0)] += amount
                for holder, loan in account.loans.items():
                    if holder in in_touch:
                        held += loan.held
                    else:
                        by_age[max(self._period - loan.period, 0)] += loan.held
        spent, pressure = 0, 0.0
        for age, amount in enumerate(by_age):
            if amount:
                spent += amount
                pressure = max(pressure, spent / paced_share(max(age, 1)))
        return Balance(budget, spent, held, pressure / budget if budget else 1.0)
