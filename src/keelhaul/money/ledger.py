"""The committed record of what each paid model has cost, and may yet cost, in the last day.

A request counts at its worst case from before it is sent until its process reports its end, and at
its real cost for a day from then. So it counts for a day from whenever its server billed it.
Times are on the first partition's clock, which may lose time but never gains any.

Where several tenants may use a model, each must leave a part of its own spending free for the
others. So the last of a budget goes to those that have had least. See journal/sharing-a-budget.md.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, compress, repeat
from operator import truediv

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Cost, Model
from keelhaul.money.amounts import UNITS, Balance

UNKNOWN_TENANT = ""
DAY_S = 86_400
_PERIOD_S = 600
_PERIODS_A_DAY = DAY_S // _PERIOD_S
# The extra period is for a server that goes on with a request that was closed.
_SPENDING_COUNTS = _PERIODS_A_DAY + 1
# Nobody closes the requests of a process that has died, so they may be billed up to a day later.
_LOAN_COUNTS = _SPENDING_COUNTS + _PERIODS_A_DAY
# A tenant leaves one part free for each nine that it has taken, so alone it gets nine tenths.
_TAKEN_FOR_ONE_LEFT = 9
# Each commit writes the whole ledger, so tenants' spending is kept coarsely, and for the largest.
_TENANT_PERIODS, _MOST_TENANTS = 12, 16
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
    # By tenant: the spending that is not `recorded`, and `held`. Then the tenant of each that is
    # `wanted`.
    unrecorded_by: dict[str, int] = {}
    held_by: dict[str, int] = {}
    wanted_by: list[str] = []

    def requests(self) -> Iterator[tuple[int, str]]:
        return zip(self.wanted, self.wanted_by or repeat(UNKNOWN_TENANT), strict=False)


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
    held_by: dict[str, int] = {}


class _Account(msgspec.Struct, array_like=True):
    name: str
    # By period.
    spent: dict[int, int] = {}
    # By holder.
    loans: dict[int, _Loan] = {}
    # By tenant, and by the last of each `_TENANT_PERIODS` periods.
    spent_by: dict[str, dict[int, int]] = {}

    def charge(self, tenant: str, period: int, amount: int) -> None:
        known = self.spent_by
        if tenant not in known and len(known) >= _MOST_TENANTS:
            # As in the Space-Saving algorithm, so that many small amounts still add up.
            known[tenant] = known.pop(min(known, key=lambda each: sum(known[each].values())))
        own, until = known.setdefault(tenant, {}), period + -period % _TENANT_PERIODS
        own[until] = own.get(until, 0) + amount


@dataclass(slots=True)
class _Open:
    """Running totals of an account's loans, so that no request goes through every process's."""

    holders: set[int] = field(default_factory=set)
    held: int = 0
    held_by: Counter[str] = field(default_factory=Counter)

    def add(self, holder: int, loan: _Loan, sign: int) -> None:
        self.held += sign * loan.held
        for tenant, amount in loan.held_by.items():
            self.held_by[tenant] += sign * amount
            if not self.held_by[tenant]:
                del self.held_by[tenant]
        if sign > 0 and loan.held:
            self.holders.add(holder)
        else:
            self.holders.discard(holder)


def paced_share(periods: int = 1) -> float:
    """The most of a budget that steps with another way to run may use in so many periods.

    A surge may have 9% in ten minutes, and a busy afternoon two thirds in six hours.
    """
    return _PACED_SHARE * min(math.log1p(periods / 2) / math.log1p(_PERIODS_A_DAY / 2), 1.0)


# By age, in periods.
_PACE = [paced_share(max(age, 1)) for age in range(_LOAN_COUNTS + 1)]


class Ledger:
    """For one period and one version of the settings. Grants count once `pack()` is committed."""

    def __init__(
        self,
        body: bytes,
        clock_s: float,
        models: Sequence[Model],
        *,
        is_suspended: bool = False,
        users: Mapping[int, Collection[str]] | None = None,
    ) -> None:
        """`users` has the tenants that share a budget, by the model's id."""
        self._users = users or {}
        self._accounts = msgspec.msgpack.decode(body, type=dict[int, _Account]) if body else {}
        self._period = int(clock_s // _PERIOD_S)
        self._paid = {model.id: model for model in models if model.cost is not None}
        self._is_suspended = is_suspended
        self._follow_renames()
        for number, account in list(self._accounts.items()):
            loans, now = account.loans.items(), self._period
            account.spent = self._recent(account.spent)
            by_tenant = account.spent_by.items()
            account.spent_by = {
                name: own for name, each in by_tenant if (own := self._recent(each))
            }
            account.loans = {key: each for key, each in loans if now - each.period <= _LOAN_COUNTS}
            if not (account.spent or account.loans):
                del self._accounts[number]
        # A model that has spent only under an earlier id needs an account too, to note its name.
        names = {each.name for number, each in self._accounts.items() if number not in self._paid}
        for number, model in self._paid.items():
            if model.name in names:
                self._accounts.setdefault(number, _Account(model.name))
        self._open = defaultdict[int, _Open](_Open)
        for number, account in self._accounts.items():
            for holder, loan in account.loans.items():
                self._open[number].add(holder, loan, 1)
        self._has_news = False

    def is_outdated(self, clock_s: float) -> bool:
        return clock_s // _PERIOD_S != self._period

    def take_news(self) -> bool:
        """Whether any report has changed it since the last call."""
        has_news, self._has_news = self._has_news, False
        return has_news

    def numbers(self) -> dict[int, int]:
        """None are needed, since a process hears of each report only once that is committed."""
        return {}

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self._accounts) if self._accounts else b""

    def take(self, report: Report) -> Grants:
        return {
            number: self._take(report, number, each) for number, each in report.statements.items()
        }

    def balances(self, in_touch: Set[int]) -> dict[int, Balance]:
        """By the model's id. `in_touch` has the holders that have reported lately."""
        return {number: self._balance(model, in_touch) for number, model in self._paid.items()}

    def _recent(self, spent: Mapping[int, int]) -> dict[int, int]:
        since = self._period - _SPENDING_COUNTS
        return {period: amount for period, amount in spent.items() if period >= since}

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
            # After a lost answer, a part of these is recorded already.
            for tenant, amount in statement.unrecorded_by.items() if number in self._users else ():
                share = amount * added // (statement.spent - statement.recorded)
                account.charge(tenant, self._period, share)
        grants = self._grants(number, statement, last)
        held, held_by = statement.held, Counter(statement.held_by)
        for amount, tenant in compress(statement.requests(), grants):
            held += amount
            held_by[tenant] += amount
        by_tenant = dict(held_by) if number in self._users else {}
        loan = _Loan(last.sequence, statement.spent, held, self._period, by_tenant)
        # A report that changes nothing needs no commit. One that is granted anything must outrank
        # all earlier ones, which know nothing of those requests.
        if any(grants) or loan != last:
            account.loans[report.holder] = replace(loan, sequence=report.sequence)
            self._open[number].add(report.holder, last, -1)
            self._open[number].add(report.holder, loan, 1)
            self._has_news = True
        return grants

    def _grants(self, number: int, statement: Statement, last: _Loan) -> list[bool]:
        model = self._paid.get(number)
        if not statement.wanted or model is None or model.cost != statement.cost:
            return [False] * len(statement.wanted)
        free, grants = self._budget(model) + last.held - statement.held, []
        taken = Counter(statement.held_by)
        taken.subtract(last.held_by)
        for account, loans in self._accounts_of(model):
            free -= sum(account.spent.values()) + loans.held
            for tenant in set(statement.wanted_by):
                spent = sum(account.spent_by.get(tenant, {}).values())
                taken[tenant] += spent + loans.held_by[tenant]
        for amount, tenant in statement.requests():
            grants.append(amount + self._to_leave(model, tenant, taken[tenant]) <= free)
            if grants[-1]:
                free -= amount
                taken[tenant] += amount
        return grants

    def _to_leave(self, model: Model, tenant: str, taken: int) -> int:
        has_others = any(each != tenant for each in self._users.get(model.id, ()))
        return -(-taken // _TAKEN_FOR_ONE_LEFT) if has_others and tenant != UNKNOWN_TENANT else 0

    def _budget(self, model: Model) -> int:
        return 0 if self._is_suspended else int((model.budget_per_day or 0) * UNITS)

    def _accounts_of(self, model: Model) -> Iterator[tuple[_Account, _Open]]:
        """A change that leaves a model's identity in doubt gives it a new id, but no new money."""
        for number, account in self._accounts.items():
            if number == model.id or (account.name == model.name and number not in self._paid):
                yield account, self._open[number]

    def _balance(self, model: Model, in_touch: Set[int]) -> Balance:
        by_age, held = [0] * (_LOAN_COUNTS + 1), 0
        spent_by, held_by = Counter[str](), Counter[str]()
        for account, loans in self._accounts_of(model):
            for period, amount in account.spent.items():
                by_age[max(self._period - period, 0)] += amount
            spent_by.update({name: sum(own.values()) for name, own in account.spent_by.items()})
            held += loans.held
            held_by.update(loans.held_by)
            for loan in map(account.loans.__getitem__, loans.holders - in_touch):
                by_age[max(self._period - loan.period, 0)] += loan.held
                held -= loan.held
                held_by.subtract(loan.held_by)
                spent_by.update(loan.held_by)
        leave, budget = partial(self._to_leave, model), self._budget(model)
        kept = {t: (leave(t, spent_by[t]), leave(t, held_by[t])) for t in spent_by + held_by}
        pressure = max(map(truediv, accumulate(by_age), _PACE))
        spent = sum(by_age)
        return Balance(budget, spent, held, pressure / budget if budget else 1.0, kept_from=kept)
