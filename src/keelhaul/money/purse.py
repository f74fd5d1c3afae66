"""One process's paid requests: those that wait for money, those that are open, and their cost."""

from dataclasses import dataclass
from typing import Generic, NamedTuple, TypeVar

from keelhaul.config.schema import Model
from keelhaul.money.amounts import cost_of
from keelhaul.money.ledger import Grants, Report, Statement

_Request = TypeVar("_Request")


class Tokens(NamedTuple):
    prompt: int
    output: int


class _Claim(NamedTuple):
    model: Model
    worst_case: int


@dataclass(slots=True)
class _Tab:
    model: Model
    spent: int = 0
    recorded: int = 0
    held: int = 0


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

    def ask(self, request: _Request, model: Model, most: Tokens) -> None:
        """For an adapter's request, `model` is its base."""
        assert model.cost is not None
        self._tabs.setdefault(model.id, _Tab(model)).model = model
        self._waiting[request], self.has_news = _Claim(model, cost_of(model.cost, *most)), True

    def end(self, request: _Request, billed: Tokens | None) -> None:
        """With no `billed`, one that was granted counts in full."""
        self._waiting.pop(request, None)
        if (claim := self._open.pop(request, None)) is not None:
            tab, cost = self._tabs[claim.model.id], claim.model.cost
            tab.held -= claim.worst_case
            tab.spent += cost_of(cost, *billed) if cost and billed else claim.worst_case
            self.has_news = True

    def report(self) -> Report:
        self._asked, self.has_news = list(self._waiting.items()), False
        statements = {
            number: Statement(tab.model.name, tab.model.cost, tab.spent, tab.recorded, tab.held, [])
            for number, tab in self._tabs.items()
        }
        for _, (model, worst_case) in self._asked:
            if model.cost == statements[model.id].cost:
                statements[model.id].wanted.append(worst_case)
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
                self._tabs[number].held += claim.worst_case
        return decided
