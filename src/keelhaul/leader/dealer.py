"""The dealer, which decides what slots each executor holds.

Times here are on the pause-aware clock, so that a stall of the leader condemns no executor.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain
from random import Random

from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.leader.attached import PING_S, SILENCE_S, Attached
from keelhaul.leader.fitness import fittest, key_to_try, preferred, sparing_the_logs, standing
from keelhaul.leader.lending import Grant, Growth, Lending, Need, Plea, Situation
from keelhaul.leader.protocol import (
    Attach,
    Check,
    Hold,
    Learned,
    Order,
    Ping,
    Pool,
    Reachable,
    Slots,
    Status,
    Steps,
)
from keelhaul.leader.sizing import Demand, executors_wanted, reweighed
from keelhaul.leader.slots import (
    assign,
    layout,
    partition_slots,
    shares_slots,
    trade,
    with_borrowed,
)

_CHECKED_SERVERS = 32
# A review takes time for each server, and news comes more often the more there are. So in a large
# pool the news gathers for this long a server. Holders avoid a server that is down meanwhile.
_LARGE_POOL, _GATHER_S_A_SERVER = 256, 0.000_2
# Jobs take about this long to follow their slots. Until then, an executor's utilization says little
# about whether its share is right.
_REWEIGH_S = 8.0
# How many routers' learning each one takes in.
_TEACHERS = 12


class Dealer:
    def __init__(
        self,
        partition: int,
        partitions: int,
        attached: dict[int, Attached],
        outbox: dict[int, list[Order]],
    ) -> None:
        self.attached, self.outbox = attached, outbox
        # Those that have slots, and so take jobs.
        self.holders: list[Attached] = []
        # Those that take no more jobs, but keep slots for the graphs that they cannot give back.
        self._leaving: list[Attached] = []
        self.demand = Demand(0.0)
        # Whether this process leads, and whether it may deal what nobody has claimed.
        self._leads = self.is_settled = False
        self._partition, self.partitions = partition, partitions
        self.growth = Growth()
        # Until then, pleas hold only what 0.6.0 knows.
        self.is_past_0_6 = True
        self._listing = Pool({})
        self._models: Sequence[Model] = ()
        self._lending = Lending(partition, partitions)
        # By model: the partition's own slots, and what it has after lending and borrowing.
        self._own: dict[str, Slots] = {}
        self._pool: list[Slots] = []
        # By model: the servers that other partitions' executors in the same process can spare.
        self._borrowable: list[list[str]] = []
        # All the slots of each server that partitions take turns at.
        self._turns: Slots = {}
        self._key_in_turn: bytes | None = None
        self._now = self._reweigh_at = 0.0
        self._lessons = 0
        self._gathered_until = math.inf
        self._random = Random(partition)
        self._is_stale = self._economizes = self._is_awaited = self._shares_slots = False
        # Whether a holder with a graph keeps out a better one, for lack of slots for both.
        self._has_stayer = False

    @property
    def is_all_claimed(self) -> bool:
        claimed = sum(sum(executor.slots.values()) for executor in self.attached.values())
        return claimed >= sum(sum(part.values()) for part in self._pool)

    def configure(self, models: Sequence[Model]) -> None:
        parts = partition_slots(models, self._partition, self.partitions)
        # Any partition may be filling a slot at which all took turns.
        before = Counter({url: n for url, n in self._own_slots().items() if url not in self._turns})
        known = {url for model in self._models for url in model.servers}
        self._models = models
        self._own = {model.name: part for model, part in zip(models, parts, strict=True)}
        self._shares_slots = shares_slots(models, self.partitions)
        self._turns = {
            url: model.slots
            for model in models
            if self._shares_slots and model.slots < self.partitions
            for url in model.servers
        }
        self._borrowable = [
            [url for url in model.servers if self._shares_slots and url not in model.draining]
            for model in models
        ]
        last, self._lending.layout = self._lending.layout, layout(models)
        # A leader that comes later has its own doubts, and one process needs none.
        may_clash = self._leads and self.is_past_0_6 and not self._shares_slots
        if may_clash and last != self._lending.layout:
            gained = Counter({u: n for u, n in (self._own_slots() - before).items() if u in known})
            self._lending.recount(self.partitions)
            self._lending.inherit(gained, self.partitions)
            self._lending.limit_the_wait(self._now)
        self._deal()

    def economize(self, on: bool) -> None:
        if on != self._economizes:
            self._economizes = on
            self._send_holds()

    def lead(self, now: float) -> None:
        self._leads, self.is_settled, self._now = True, False, now
        self._lending = self._lending.for_next_term()

    def settle(self, now: float) -> None:
        """Every executor has claimed its slots, or has had time to."""
        self.is_settled = self._is_stale = True
        self._lending.doubt(now, self._unclaimed())
        nodes = [e for e in self.attached.values() if e.slots and not e.profile.is_runner]
        self.demand = Demand(now, max(1, len(nodes)))

    def resign(self) -> None:
        self._leads = self.is_settled = False
        self._lending = self._lending.for_next_term()
        self._deal()

    def attach(self, now: float, executor: Attached, attach: Attach) -> None:
        # A latecomer's slots have gone to others.
        executor.slots = {} if self.is_settled else attach.slots
        executor.was_occupied, outbox = attach.occupied, self.outbox[executor.connection]
        outbox.append(self._listing)
        if not executor.slots:
            # It must know which servers are being left alone before it gets slots on them.
            news = [other.news for other in self.attached.values() if other.news]
            outbox += [each for at, each in news if now - at < SILENCE_S]
        self._is_stale = True

    def detach(self, executor: Attached) -> None:
        self.holders = [other for other in self.holders if other is not executor]
        self._leaving = [other for other in self._leaving if other is not executor]
        self._is_stale = True

    def hear(self, executor: Attached, last: Status) -> None:
        """The executor has a new status in place of `last`."""
        status = executor.status
        if status.learned is not None:
            executor.news = executor.heard_at, (learned := Learned(status.learned))
            self._pass_on(learned, executor.connection)
        for holder in self.holders if status.answered else ():
            if servers := [url for url in status.answered if url in holder.status.down]:
                self.outbox[holder.connection].append(Reachable(servers))
        if status.version == executor.version and status.overstays != executor.overstays:
            executor.overstays = dict(status.overstays)
            self._review_soon()
        elif self._turns and executor.overstays and status.version != last.version:
            self._review_soon()
        if status.version == executor.version and self.is_settled and self.is_past_0_6:
            if status.tried:
                self._trade_for(executor, status.tried)
            for model, failed in status.stranded.items():
                self._trade_for_stranded(executor, model, failed)
        if status.awaited != last.awaited:
            self._review_soon()
        if standing(status) != standing(last):
            self._is_stale = True
        elif status.down != last.down:
            executor.count_working_slots()
            self._review_soon()
        elif (width := max(status.width, last.width)) and self._may_move_for(width):
            self._review_soon()

    def note_time(self, now: float) -> None:
        self._now = now
        self._is_stale |= now >= self._gathered_until

    def tick(self, now: float) -> None:
        """Call a few times a second while this process leads."""
        if self._lending.expire(now):
            self._deal()
        if self.is_settled:
            self._is_stale |= self._key_in_turn != key_to_try(now, self._fittest(), len(self._pool))
            if self._leaving or self._has_stayer:
                self._review_soon()
            self._resize(now)
            if self._is_awaited != self._are_slots_awaited():
                self._send_holds()

    def review(self, now: float) -> bool:
        """Deals again if anything that the deal depends on has changed, and then returns True."""
        if not self._is_stale:
            return False
        self._is_stale, self._gathered_until = False, math.inf
        if self.is_settled:
            self._assign_slots()
        holders = [e for e in self.attached.values() if e.slots and e not in self._leaving]
        if holders != self.holders:
            self.holders, self._reweigh_at = holders, now + _REWEIGH_S
        for executor in self.holders:
            executor.count_working_slots()
        self._send_holds()
        return True

    def ping(self, now: float) -> Ping:
        has_grown = self.growth.share > 0
        is_stranded = any(executor.status.stranded for executor in self.attached.values())
        wants_steps = has_grown or is_stranded or bool(self._leaving) or self._lending.has_loans
        return Ping(now, wants_steps, self.growth.generation if has_grown else None)

    def check_down_servers(self) -> None:
        """Only another executor can tell a dead server from a holder that is cut off from it."""
        troubled = [holder for holder in self.holders if holder.status.down]
        if not troubled or len(self.attached) < 2:
            return
        holder = self._random.choice(troubled)
        others = [executor for executor in self.attached.values() if executor is not holder]
        down = holder.status.down
        check = Check(self._random.sample(down, min(len(down), _CHECKED_SERVERS)))
        self.outbox[self._random.choice(others).connection].append(check)

    def recount(self, partitions: int, *, parents: int = 0, is_founding: bool = False) -> None:
        """`parents` had all the slots until now, if this is a growth and not a start."""
        if partitions != self.partitions:
            before = self._own_slots() if self._partition < parents else Counter[str]()
            self.partitions = partitions
            self._lending.recount(partitions)
            self.configure(self._models)
            if self.is_past_0_6:
                self._lending.inherit(self._own_slots() - before, parents)
        if not is_founding:
            self._lending.limit_the_wait(self._now)

    def _own_slots(self) -> Counter[str]:
        return sum(map(Counter, self._own.values()), Counter[str]())

    def pleas(self) -> dict[int, Plea]:
        """What to ask of other partitions' leaders."""
        if not self.is_settled or self._is_stale or self.partitions == 1:
            return {}
        lending, need = self._lending, Need.of(own := self._situation())
        if not self.is_past_0_6:
            need = replace(need, normal=None, background=[])
        lenders = set(range(self.partitions)) - {self._partition} if need else lending.creditors
        needs = dict.fromkeys(lenders, need)
        if self.growth.share and (wanted := self.growth.wanted(own)):
            needs |= dict.fromkeys(self.growth.heirs, replace(need, for_earlier_jobs=wanted))
        overstays = dict(self._overstays()) if needs else {}
        return {each: lending.plea(each, needs[each], own.down, overstays) for each in needs}

    def borrow(self, lender: int, grant: Grant) -> None:
        if self._lending.take(self._now, lender, grant):
            self._deal()

    def hear_plea(self, plea: Plea) -> bool:
        """True if slots will move."""
        if has_changed := self._lending.hear(self._now, plea, self._situation()):
            self._deal()
        return has_changed

    def grant(self, borrower: int) -> Grant:
        is_known = self.is_settled and not self._is_stale
        grant = self._lending.grant(
            borrower, self._overstays() if is_known else None, self._situation()
        )
        owes_nothing = self.is_past_0_6 and borrower not in self._lending.creditors
        return replace(grant, owes_nothing=owes_nothing)

    def _steps(self, executors: Iterable[Attached]) -> Steps:
        """Until an executor has said, each of its jobs may need any model."""
        normal, background, earlier = Counter[str](), Counter[str](), Counter[str]()
        optional = set[str]()
        for e in executors:
            if (steps := e.status.steps) is None:
                each = dict.fromkeys(self._own, e.count_steps())
                steps = Steps(each, dict.fromkeys(self._own, len(e.background_jobs)), each)
            normal += Counter(steps.normal)
            background += Counter(steps.background)
            earlier += Counter(steps.earlier)
            optional.update(steps.optional)
        return Steps(normal, background, earlier, sorted(optional))

    def _situation(self) -> Situation:
        # Partitions that take turns in one process need no loans.
        slots = {} if self._shares_slots else self._own
        holders = self.holders + self._leaving
        down = {url for executor in holders for url in executor.status.down}
        jobs = sum([len(executor.jobs) for executor in holders])
        width = sum([executor.status.width for executor in holders])
        steps = self._steps(self.attached.values())
        failing = {url for executor in holders for url in executor.status.failing}
        return Situation(slots, down, failing, jobs, width, self.partitions, steps)

    def _unclaimed(self) -> Counter[str]:
        """The slots that could be lent, and that no executor was free to use at its attaching."""
        slots = Counter(dict(chain(*(part.items() for part in self._situation().slots.values()))))
        for executor in self.attached.values():
            slots -= Counter(executor.slots) - Counter(executor.was_occupied)
        return +slots

    def _deal(self) -> None:
        borrowed, lent = self._lending.borrowed, self._lending.lent
        self._pool, self._is_stale = [], True
        for model in self._models:
            # A server that is lent whole stays listed, so that it is still watched.
            part = {url: max(count - lent[url], 0) for url, count in self._own[model.name].items()}
            for url in filter(borrowed.__contains__, model.servers if borrowed else ()):
                part[url] = part.get(url, 0) + borrowed[url] * (url not in model.draining)
            self._pool.append(part)
        servers = {
            model.name: list(dict.fromkeys([*part, *more]))
            for model, part, more in zip(self._models, self._pool, self._borrowable, strict=True)
        }
        listing = Pool(servers)
        if listing != self._listing:
            self._listing = listing
            for connection in self.attached:
                self.outbox[connection].append(listing)

    def _may_move_for(self, width: int) -> bool:
        """In a large pool, every holder has room for wide jobs."""
        counts = (sum(part.values()) for part in self._pool)
        return len(self.holders) > 1 and any(0 < n < 2 * len(self.holders) * width for n in counts)

    def _review_soon(self) -> None:
        if (servers := sum(map(len, self._pool))) < _LARGE_POOL:
            self._is_stale = True
        elif self._gathered_until == math.inf:
            self._gathered_until = self._now + min(servers * _GATHER_S_A_SERVER, PING_S)

    def _pass_on(self, learned: Learned, source: int) -> None:
        """Among many holders each hears a sample, or the work would grow with their square."""
        stride = math.ceil(max(len(self.holders), 1) / _TEACHERS)
        self._lessons += 1
        for other in list(self.attached)[hash((self._lessons, 0)) % stride :: stride]:
            if other != source:
                self.outbox[other].append(learned)

    def _resize(self, now: float) -> None:
        before = self.demand.executors
        utilizations = [executor.status.utilization for executor in self.holders]
        self.demand.observe(now, sum(utilizations))
        if self.demand.executors != before:
            self._is_stale = True
        elif now >= self._reweigh_at and len(self.holders) > 1:
            self._reweigh_at = now + _REWEIGH_S
            weights = reweighed([executor.weight for executor in self.holders], utilizations)
            for executor, weight in zip(self.holders, weights, strict=True):
                self._is_stale |= weight != executor.weight
                executor.weight = weight

    def _assign_slots(self) -> None:
        chosen, self._leaving = self._keep_graphs_going(self._choose_holders())
        usual, weights = [e.weight for e in chosen], self._weigh_leaving(chosen)
        chosen += self._leaving
        down = {url for e in chosen for url in e.status.down if url in e.slots}
        held = [e.slots for e in chosen]
        pool = [
            with_borrowed(*parts, down) for parts in zip(self._pool, self._borrowable, strict=True)
        ]
        jobs, widths = sum([len(e.jobs) for e in chosen]), [e.status.width for e in chosen]
        widths = widths if any(widths) and self._may_move_for(max(widths)) else []
        shares: dict[Attached, Slots] = {e: {} for e in chosen}
        for name, part in zip(self._own, pool, strict=True):
            wide = [
                min(width, self._steps([e]).normal.get(name, 0)) if e in self._leaving else width
                for e, width in zip(chosen, widths, strict=False)
            ]
            dealt = assign([part], held, down, usual + weights[name], jobs, wide)
            for executor, share in zip(chosen, dealt, strict=True):
                shares[executor] |= share
        for executor in self.attached.values():
            executor.take_slots(shares.get(executor, {}))

    def _trade_for(self, executor: Attached, tried: list[str]) -> None:
        """A step gives up only after the servers that others hold have had their chance."""
        down = {url for each in self.attached.values() for url in each.status.down}
        parts = [part for part in self._pool if not part.keys().isdisjoint(tried)]
        usable = {url for part in parts for url in part} - down
        self._trade(executor, self.holders + self._leaving, tried, usable)

    def _trade_for_stranded(self, executor: Attached, model: str, failed: list[str]) -> None:
        """A holder with no step cannot find that its server has recovered, so it gives that up."""
        servers = set(self._listing.servers.get(model, ()))
        held = [url for url, count in executor.slots.items() if count and url in servers]
        idle = [e for e in self.holders + self._leaving if not self._steps([e]).has(model)]
        down = {url for e in self.attached.values() for url in e.status.down}
        failing = {url for e in self.attached.values() for url in e.status.failing}
        servers -= {*held, *(down - failing)}
        offered = [url for e in idle for url, count in e.slots.items() if count and url in servers]
        ages = {url: place for place, url in enumerate(failed)}
        if offered:
            wanted = min(offered, key=lambda url: (ages.get(url, -1), url in down))
            self._trade(executor, idle, held, {*held, wanted})

    def _trade(
        self, executor: Attached, holders: list[Attached], tried: list[str], usable: set[str]
    ) -> None:
        others = [each for each in holders if each is not executor]
        for other in self._random.sample(others, len(others)):
            if (shares := trade(executor.slots, other.slots, tried, usable)) is not None:
                executor.take_slots(shares[0])
                other.take_slots(shares[1])
                self._is_stale = True
                return

    def _keep_graphs_going(self, chosen: list[Attached]) -> tuple[list[Attached], list[Attached]]:
        """The holders, and those that keep slots only until their graphs end."""
        self._has_stayer = False
        busy = [e for e in self._fittest() if e.slots and e not in chosen and e.has_graph()]
        if not busy or self._shares_slots or self._key_in_turn is not None:
            return chosen, []
        # Each needs a working slot of each model.
        most = max(min(self._working_slots(chosen + busy).values(), default=0), len(chosen))
        kept = sorted(chosen + busy, key=lambda executor: not executor.slots)[:most]
        if holders := [executor for executor in chosen if executor in kept]:
            leaving = [executor for executor in busy if executor in kept]
            return (chosen, []) if self._are_in_the_way(leaving, holders) else (holders, leaving)
        self._has_stayer = True
        return kept, []

    def _are_in_the_way(self, leaving: list[Attached], holders: list[Attached]) -> bool:
        """Whether the graphs must move, since only one router can weigh them against new jobs."""
        if any(e.slots and not (e.status.has_room or e.status.strained) for e in holders):
            return True
        new, old = self._steps(holders).normal, self._steps(leaving)
        return any(
            slots < 2 * (steps := new.get(model, 0))
            # Each keeps a slot even of a model that it does not use.
            and max(old.count(model), len(leaving)) > slots - steps
            for model, slots in self._working_slots(holders + leaving).items()
        )

    def _weigh_leaving(self, holders: list[Attached]) -> dict[str, list[float]]:
        """By model. They get no more jobs, so their shares shrink with those that they have.

        A holder admits only what its slots can take, so it must be left room to grow.
        """
        if not self._leaving:
            return {model: [] for model in self._own}
        usual = statistics.fmean([e.count_steps() + 1 for e in holders])
        weights = [max(e.count_steps(), 1) / usual for e in self._leaving]
        steps, slots = self._steps(holders).normal, self._working_slots(holders + self._leaving)
        by_model, old = dict.fromkeys(self._own, weights), self._steps(self._leaving)
        fill = max([steps.get(model, 0) / n for model, n in slots.items()], default=0)
        for model, n in slots.items() if fill else ():
            # The holders get more than half only of what the graphs leave idle.
            part = max(min(2 * fill, 0.5), min(2 * steps.get(model, 0), n - old.count(model)) / n)
            most = sum([e.weight for e in holders]) * (1 / part - 1)
            by_model[model] = [weight * min(most / sum(weights), 1.0) for weight in weights]
        return by_model

    def _working_slots(self, executors: list[Attached]) -> dict[str, int]:
        """By model, for those that have any."""
        down = {url for executor in executors for url in executor.status.down}
        counts = [sum(n for url, n in part.items() if url not in down) for part in self._pool]
        return {model.name: n for model, n in zip(self._models, counts, strict=True) if n}

    def _fittest(self) -> list[Attached]:
        return fittest(self.attached.values(), one_a_machine=self._shares_slots)

    def _choose_holders(self) -> list[Attached]:
        fit = self._fittest()
        self._key_in_turn = key = key_to_try(self._now, fit, len(self._pool))
        if key is None:
            fit = sparing_the_logs(fit, self.partitions)
        if self._shares_slots:
            # Every partition's leader chooses the same process, where they take turns.
            fit.sort(key=lambda e: (not e.profile.is_runner, e.profile.machine))
            return sorted(fit, key=lambda executor: executor.status.access != key)[:1]
        runners = sum(executor.profile.is_runner for executor in fit)
        count = executors_wanted(list(self._own.values()), self.demand.executors, runners)
        # Each holder needs a slot of each model, also while most are lent.
        count = min([count, *filter(None, [sum(part.values()) for part in self._pool])])
        return preferred(fit, count, key, self._partition, self.partitions)

    def _overstays(self) -> Counter[str]:
        overstays = Counter[str]()
        for executor in self.attached.values():
            overstays.update(executor.overstays)
        return overstays

    def _send_holds(self) -> None:
        inherited = self._lending.overstays
        overstays = self._overstays() + inherited
        self._is_awaited = self._are_slots_awaited()
        awaited = {url for holder in self.holders for url in holder.status.awaited}
        is_guess = any(
            e.overstays and e.status.version != e.version for e in self.attached.values()
        )
        for executor in self.attached.values():
            slots, own = executor.slots, executor.overstays
            filled = {
                url: count
                for url in filter(overstays.__contains__, slots if overstays else ())
                if (count := overstays[url] - own.get(url, 0)) > 0
            }
            elsewhere = {url: count for url, count in filled.items() if url in self._turns}
            for url in () if is_guess else elsewhere.keys() - (+inherited).keys():
                # The count is of all partitions' requests, and its process shares out what is left.
                filled[url] -= self._turns[url] - slots[url]
            occupied = {url: min(count, slots[url]) for url, count in filled.items() if count > 0}
            if not self.is_settled:
                # Whoever fills them may have yet to attach.
                occupied = dict(Counter(occupied) | Counter(executor.was_occupied))
            give_way = self._is_awaited and bool(own)
            known = None if self._turns and not self.is_settled else elsewhere
            wanted = sorted(awaited & own.keys())
            hold = Hold(
                executor.version, slots, occupied, self._economizes, give_way, known, wanted
            )
            if hold != executor.hold:
                executor.hold = hold
                self.outbox[executor.connection].append(hold)

    def _are_slots_awaited(self) -> bool:
        return self._lending.is_awaited or any(
            not filled.keys().isdisjoint(self._listing.servers.get(model, ()))
            for e in self.attached.values()
            if e.hold and e.jobs and (filled := e.hold.occupied | (e.hold.elsewhere or {}))
            for model in self._steps([e]).normal
        )
