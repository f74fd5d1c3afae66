"""Slots that one partition lends to another, whose own are down or too few for its jobs.

A job never leaves its partition, so the slots must come to it. The borrower's leader asks again
and again, and each answer replaces the last. A slot is granted only once the lender's request on it
has ended, and counts as occupied until the borrower says that its own has.

Loans are not stored. So to a new leader, the slots that none of its executors was free to use count
as occupied, until every other partition has said whether it fills them.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from keelhaul.leader.protocol import Slots, Steps

# A borrower that gets no answer lets go well before its lender forgets the loan.
_BORROWED_S, _LENT_S = 3.0, 8.0
# Where fewer slots work than partitions need one, each has a slot for this long.
_TURN_S = 2.0
# For the jobs that may come, a lender to a wide job keeps this part of its slots, and this many
# for each step that it has.
_KEPT_PART, _KEPT_A_STEP = 0.25, 2
# A router sends a model only about what its slots can take, so a loan must leave room to grow.
_WANTED_A_STEP = 2


class Situation(NamedTuple):
    """A partition's own slots by model, whether lent or not, and what it needs them for."""

    slots: Mapping[str, Slots]
    down: Collection[str]
    # See `Status.failing`.
    failing: Collection[str]
    jobs: int
    # See `Status.width`.
    width: int
    partitions: int
    steps: Steps

    def working(self, model: str) -> Counter[str]:
        return Counter({u: n for u, n in self.slots.get(model, {}).items() if u not in self.down})

    @property
    def normal_models(self) -> list[str]:
        """Those that its normal jobs need or may choose."""
        return sorted({*self.steps.normal, *(self.steps.optional if self.jobs else ())})

    def untested(self, model: str) -> Counter[str]:
        """The slots on failing servers, if no step here will show that they work again."""
        slots = {} if self.steps.has(model) else self.slots.get(model, {})
        return Counter({url: count for url, count in slots.items() if url in self.failing})


class Growth(NamedTuple):
    """What a partition gave up when the cluster last got more partitions.

    With only its new share of the slots, all of its earlier jobs would be late.
    """

    # The partitions that took over its keys and slots.
    heirs: range = range(0)
    # The share of their slots that its earlier jobs could fill.
    share: float = 0.0
    # The last generation of those jobs.
    generation: int = 0

    def wanted(self, own: Situation) -> dict[str, int]:
        """By model, from each heir. An heir has about as many slots as its parent."""
        wanted = {}
        for model, slots in own.slots.items():
            lack = _WANTED_A_STEP * own.steps.earlier.get(model, 0) - own.working(model).total()
            if (count := min(lack / len(self.heirs), self.share * sum(slots.values()))) > 0:
                wanted[model] = math.ceil(count)
        return wanted


class Need(msgspec.Struct, frozen=True, array_like=True):
    # For each model that has lost most of its slots: how many still work.
    left: dict[str, int] = {}
    # By model: the slots that wide jobs could use from each lender.
    wanted: dict[str, int] = {}
    has_jobs: bool = False
    # The models for which it has steps of each priority. A leader of 0.6.0 does not say.
    normal: list[str] | None = None
    background: list[str] = []
    # See `Growth.wanted`.
    for_earlier_jobs: dict[str, int] = {}

    def __bool__(self) -> bool:
        return bool(self.left or self.wanted or self.for_earlier_jobs)

    def has_normal_steps(self, model: str) -> bool:
        return self.has_jobs if self.normal is None else model in self.normal

    def has_steps(self, model: str) -> bool:
        return model in self.background or self.has_normal_steps(model)

    def has_only_background_steps(self, model: str) -> bool:
        return model in self.background and not self.has_normal_steps(model)

    @classmethod
    def of(cls, own: Situation) -> "Need":
        need = cls({}, {}, own.jobs > 0, own.normal_models, list(own.steps.background))
        for model, slots in own.slots.items() if own.down or own.width else ():
            working = own.working(model).total()
            if 2 * working < sum(slots.values()):
                need.left[model] = working
            # Partitions get about as many jobs each, so beside a full one none has slots to spare.
            elif own.jobs <= working < own.jobs + own.width:
                lack = own.jobs + own.width - working
                need.wanted[model] = math.ceil(lack / (own.partitions - 1))
        return need


class Plea(msgspec.Struct, frozen=True, array_like=True):
    borrower: int
    need: Need
    # What this lender granted last, and those of its servers that take no work.
    held: Slots
    down: list[str]
    # All of the borrower's requests on slots that it no longer holds.
    overstays: Slots
    # How many partitions the borrower has dealt its slots for.
    partitions: int = 0
    # The `Lending.layout` that it has dealt them for. A leader of 0.6.0 does not say.
    layout: int | None = None


class Grant(msgspec.Struct, frozen=True, array_like=True):
    slots: Slots
    # Whether the lender has yet to hear that all of its slots are free, and not needed.
    is_open: bool
    # Normal jobs may be waiting for slots that the borrower has lost and still fills.
    give_way: bool = False
    # The one that answers fills none of the asker's slots. Otherwise it is about to ask in turn.
    owes_nothing: bool = False


@dataclass(slots=True)
class _Lease:
    plea: Plea
    heard_at: float
    # The slots that are set aside for the borrower, and those that it may be filling.
    earmarked: Counter[str]
    out: Counter[str]
    # The models of which slots are set aside for more than background steps.
    urgent: frozenset[str] = frozenset()


@dataclass(slots=True)
class _Inheritance:
    """Slots that were dealt to this partition anew. Their former holders may still fill them."""

    slots: Counter[str]
    # The partitions that have yet to say, and until when they are waited for.
    unheard: set[int]
    until: float = math.inf


class Lending:
    """One leader's side of the loans of its term."""

    def __init__(self, partition: int, partitions: int) -> None:
        # Those that are asked even with no need. The last leader may have borrowed from any.
        self.creditors = set(range(partitions)) - {partition}
        self._partition, self._partitions = partition, partitions
        # See `slots.layout`.
        self.layout = 0
        self._inherited: _Inheritance | None = None
        self._leases: dict[int, _Lease] = {}
        self._borrowed: dict[int, tuple[float, Slots]] = {}
        # The lenders whose last answer said to give way.
        self._pressing: set[int] = set()
        # The slots that the last leader may have lent, and those that may have them.
        self._in_doubt = Counter[str]()
        self._unheard = set(self.creditors)
        self._doubt_ends_at = math.inf
        # The borrowers whose leases show all that they fill of this partition's slots.
        self._accounted = set[int]()

    def doubt(self, now: float, slots: Counter[str]) -> None:
        """A partition that stays silent is waited for as long as it may go on using a loan."""
        if self._unheard:
            self._in_doubt, self._doubt_ends_at = slots, now + _BORROWED_S

    @property
    def is_awaited(self) -> bool:
        """Whether another partition's normal jobs may be waiting for slots that are filled here."""
        return bool(self._pressing) or any(lease.urgent for lease in self._leases.values())

    @property
    def has_loans(self) -> bool:
        """Whether any are made or asked for, in either direction."""
        return bool(self._leases or self.creditors)

    @property
    def borrowed(self) -> Counter[str]:
        return sum((Counter(slots) for _, slots in self._borrowed.values()), Counter())

    @property
    def lent(self) -> Counter[str]:
        return sum((lease.earmarked for lease in self._leases.values()), Counter())

    @property
    def overstays(self) -> Counter[str]:
        unknown = self._in_doubt + self._inherited.slots if self._inherited else self._in_doubt
        return sum((x.out - x.earmarked for x in self._leases.values()), unknown.copy())

    def for_next_term(self) -> "Lending":
        lending = Lending(self._partition, self._partitions)
        lending.layout, lending._inherited = self.layout, self._inherited
        return lending

    def recount(self, partitions: int) -> None:
        """Every other partition must be told which lost slots this one still fills."""
        self.creditors |= set(range(partitions)) - {self._partition}
        if partitions != self._partitions:
            self._accounted.clear()
        self._partitions = partitions

    def inherit(self, slots: Counter[str], parents: int) -> None:
        """They count as occupied until each of the earlier partitions has said that."""
        if self._inherited is not None:
            slots += self._inherited.slots
        if slots and (unheard := set(range(parents)) - {self._partition}):
            self._inherited = _Inheritance(slots, unheard)

    def limit_the_wait(self, now: float) -> None:
        """From now on, an earlier partition that is silent is like a borrower that is."""
        if self._inherited is not None:
            self._inherited.until = min(self._inherited.until, now + _LENT_S)

    def expire(self, now: float) -> bool:
        """True if a loan has ended, or the doubt about any slots."""
        if self._inherited is not None and now >= self._inherited.until:
            self._inherited = None
            return True
        count = len(self._leases) + len(self._borrowed) + len(self._in_doubt)
        if now >= self._doubt_ends_at:
            self._in_doubt.clear()
        self._accounted -= {p for p, x in self._leases.items() if now - x.heard_at >= _LENT_S}
        self._leases = {p: x for p, x in self._leases.items() if now - x.heard_at < _LENT_S}
        self._borrowed = {p: x for p, x in self._borrowed.items() if now - x[0] < _BORROWED_S}
        return count != len(self._leases) + len(self._borrowed) + len(self._in_doubt)

    def plea(self, lender: int, need: Need, down: Collection[str], overstays: Slots) -> Plea:
        _, held = self._borrowed.get(lender, (0.0, {}))
        # The answer may be lost.
        self.creditors.add(lender)
        failing = [url for url in held if url in down]
        return Plea(self._partition, need, held, failing, overstays, self._partitions, self.layout)

    def take(self, now: float, lender: int, grant: Grant) -> bool:
        """True if the grant differs from the last, or ends a doubt."""
        _, held = self._borrowed.pop(lender, (0.0, {}))
        if grant.slots:
            self._borrowed[lender] = now, grant.slots
        (self._pressing.add if grant.give_way else self._pressing.discard)(lender)
        if not grant.is_open:
            self.creditors.discard(lender)
        had_doubts = bool(self._in_doubt)
        if grant.owes_nothing:
            self._accounted.add(lender)
            self._note_heard(lender)
        return held != grant.slots or had_doubts != bool(self._in_doubt)

    def hear(self, now: float, plea: Plea, own: Situation) -> bool:
        """Sets slots aside for the borrower, or takes them back. True if anything has changed."""
        filled = Counter(plea.held) + Counter(plea.overstays)
        before = self.lent, self.overstays
        self._note_heard(plea.borrower)
        if (lease := self._leases.get(plea.borrower)) is None:
            # It may have slots from the last leader, or from a lease that expired. Otherwise its
            # overstays are on its own slots or on another lender's.
            urls = () if plea.borrower in self._accounted else filled
            mine = Counter({u: part[u] for part in own.slots.values() for u in urls if u in part})
            lease = self._leases[plea.borrower] = _Lease(plea, now, mine & Counter(plea.held), mine)
        self._accounted.add(plea.borrower)
        inherited = self._inherited
        if inherited and plea.borrower in inherited.unheard and self._is_current(plea):
            lease.out |= inherited.slots
            inherited.unheard.remove(plea.borrower)
            self._inherited = inherited if inherited.unheard else None
        lease.plea, lease.heard_at, lease.out = plea, now, lease.out & filled
        had, lease.earmarked, lease.urgent = lease.earmarked, Counter(), frozenset()
        for model in own.slots.keys() & {
            *plea.need.left,
            *plea.need.wanted,
            *plea.need.for_earlier_jobs,
        }:
            working, has_steps = own.working(model), plea.need.has_steps(model)
            if not working and has_steps and plea.need.left.get(model) == 0:
                working = own.untested(model)
            free = working - self.lent
            # A server that fails only the borrower stays there, so that it is not lent anew. But
            # one with no steps would never find that it has recovered.
            failing = had & Counter({url: free.pop(url, 0) for url in plea.down if has_steps})
            if model in plea.need.left:
                count = self._relief(now, plea, model, working.total(), own)
            else:
                kept = max(_KEPT_PART * working.total(), _KEPT_A_STEP * (own.jobs + own.width))
                count = min(plea.need.wanted.get(model, 0), free.total() - math.ceil(kept))
            count = max(count, min(plea.need.for_earlier_jobs.get(model, 0), free.total() - 1))
            lease.earmarked += (slots := failing + _choose(count, free & had, free - had))
            if slots and not plea.need.has_only_background_steps(model):
                lease.urgent |= {model}
        return before != (self.lent, self.overstays)

    def grant(self, borrower: int, overstays: Counter[str] | None, own: Situation) -> Grant:
        """`overstays` are those of this partition's own executors, or None while unknown."""
        if (lease := self._leases.get(borrower)) is None:
            return Grant({}, is_open=True)
        slots = lease.earmarked & lease.out
        if overstays is not None:
            slots |= lease.earmarked - overstays - self.overstays
        lease.out |= slots
        # One that waits for its turn must keep its place in the line.
        is_open = bool(lease.out or lease.earmarked or lease.plea.need.left)
        # One that was first to hear of a change must ask again, once this partition has its share.
        is_open |= lease.plea.partitions > self._partitions
        is_open |= lease.plea.layout not in (None, self.layout)
        if not is_open:
            del self._leases[borrower]
        recalled = lease.out - lease.earmarked
        give_way = any(
            model in own.steps.normal
            or model in own.steps.optional
            or any(model in x.urgent for x in self._leases.values())
            for model in lease.plea.need.background
            if not recalled.keys().isdisjoint(own.slots.get(model, ()))
        )
        return Grant(dict(slots), is_open, give_way)

    def _is_current(self, plea: Plea) -> bool:
        return plea.partitions >= self._partitions and plea.layout in (None, self.layout)

    def _note_heard(self, partition: int) -> None:
        self._unheard.discard(partition)
        if not self._unheard:
            self._in_doubt.clear()

    def _relief(self, now: float, plea: Plea, model: str, working: int, own: Situation) -> int:
        """If every lender gives this many, all partitions have about as many as each other."""
        left = plea.need.left[model]
        if (count := (working - left) // own.partitions) or left:
            return count
        needs = {
            p: x.plea.need for p, x in self._leases.items() if x.plea.need.left.get(model) == 0
        }
        line = [p for p, need in needs.items() if need.has_normal_steps(model)]
        if plea.need.has_normal_steps(model):
            line += [self._partition] * (model in own.normal_models)
        elif model in plea.need.background:
            # These take turns at what normal jobs leave. A step that has a choice would not wait
            # for a slot to come back, so one is kept for it.
            kept = max(own.steps.normal.get(model, 0), model in own.steps.optional)
            working -= len(line) + kept
            line = [p for p, need in needs.items() if need.has_only_background_steps(model)]
            line += [self._partition] * (model in own.steps.background)
        else:
            return 0
        return (sorted(line).index(plea.borrower) + int(now / _TURN_S)) % len(line) < working


def _choose(count: int, *sources: Counter[str]) -> Counter[str]:
    """From each source in turn, and evenly over its servers."""
    slots = [
        url
        for source in sources
        for turn in range(min(count, max(source.values(), default=0)))
        for url, most in source.items()
        if turn < most
    ]
    return Counter(slots[:count])
