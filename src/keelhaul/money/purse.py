"""One process's paid requests: those that wait for money, those that are open, and their cost."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from keelhaul.config.schema import Model
from keelhaul.money.amounts import cost_of
from keelhaul.money.ledger import UNKNOWN_TENANT, Grants, Report, Statement

_Request = TypeVar("_Request")


class Tokens(NamedTuple):
    prompt: int
    output: int


class _Claim(NamedTuple):
    model: Model
    worst_case: int
    tenant: str


@dataclass(slots=True)
class _Tab:
    model: Model
    recorded: int = 0
    # By tenant.
    unrecorded: Counter[str] = field(default_factory=Counter)
    held: Counter[str] = field(default_factory=Counter)

    def statement(self) -> Statement:
        amounts = self.recorded + self.unrecorded.total(), self.recorded, self.held.total()
        by_tenant = dict(self.unrecorded), dict(self.held)
        return Statement(self.model.name, self.model.cost, *amounts, [], *by_tenant)


class Purse(Generic[_Request]):
    """Each `report` is followed by one `hear`, before the next."""

    def __init__(self, holder: int) -> None:
        # Whether the ledger may differ from what the next report would say.
        self.has_news = False
        self._last = Report(holder, 0, {})
        self._tabs: dict[int, _Tab] = {}
        self._waiting: dict[_Request, _Claim] = {}
        self._open: dict[_Request, _Claim] = {}
        self._asked: list[tuple[_Request, _Claim]] = []

    def covers(self, request: _Request) -> bool:
        return request in self._open

    def ask(
        self, request: _Request, model: Model, most: Tokens, tenant: str = UNKNOWN_TENANT
    ) -> None:
        """For an adapter's request, `model` is its base."""
        assert model.cost is not None
        self._tabs.setdefault(model.id, _Tab(model)).model = model
        self._waiting[request] = _Claim(model, cost_of(model.cost, *most), tenant)
        self.has_news = True

    def end(self, request: _Request, billed: Tokens | None) -> int:
        """Returns what it counts for. With no `billed`, one that was granted counts in full."""
        self._waiting.pop(request, None)
        if (claim := self._open.pop(request, None)) is None:
            return 0
        tab, cost = self._tabs[claim.model.id], claim.model.cost
        spent = cost_of(cost, *billed) if cost and billed else claim.worst_case
        tab.held -= Counter({claim.tenant: claim.worst_case})
        tab.unrecorded += Counter({claim.tenant: spent})
        self.has_news = True
        return spent

    def report(self) -> Report:
        self._asked, self.has_news = list(self._waiting.items()), False
        statements = {number: tab.statement() for number, tab in self._tabs.items()}
        for _, (model, worst_case, tenant) in self._asked:
            if model.cost == statements[model.id].cost:
                statements[model.id].wanted.append(worst_case)
                statements[model.id].wanted_by.append(tenant)
        self._last = Report(self._last.holder, self._last.sequence + 1, statements)
        return self._last

    def hear(self, grants: Grants | None) -> list[_Request]:
        """Returns the requests that wait no longer. `grants` is None if no answer came."""
        statements, asked, decided = self._last.statements, self._asked, []
        self._asked = []
        if grants is None:
            decided, self._waiting = list(self._waiting), {}
            self.has_news = bool(self._tabs)
            return decided
        for number, statement in statements.items():
            self._tabs[number].recorded = statement.spent
            self._tabs[number].unrecorded -= Counter(statement.unrecorded_by)
        verdicts = {number: iter(each) for number, each in grants.items()}
        for request, claim in asked:
            number = claim.model.id
            is_granted = claim.model.cost == statements[number].cost and next(verdicts[number])
            if self._waiting.pop(request, None) is None:
                self.has_news |= is_granted
                continue
            decided.append(request)
            if is_granted:
                self._open[request] = claim
                self._tabs[number].held[claim.tenant] += claim.worst_case
        return decided
