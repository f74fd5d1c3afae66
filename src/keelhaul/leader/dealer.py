"""The dealer: the first partition's leader, which decides what slots each executor holds.

Times here are on the pause-aware clock, so that a stall of the leader condemns no executor.
"""

import functools
import math
import operator
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from random import Random

from keelhaul.config.schema import Model
from keelhaul.leader.attached import PING_S, SILENCE_S, Attached
from keelhaul.leader.fitness import fittest, key_to_try, preferred, sparing_the_logs, standing
from keelhaul.leader.homes import bearable_lateness_s
from keelhaul.leader.isolation import Isolation, Patience
from keelhaul.leader.protocol import (
    Attach,
    Check,
    Hold,
    Learned,
    Order,
    Pool,
    Reachable,
    Slots,
    Status,
    Steps,
    digest_of,
    listing_of,
    utilization_of,
)
from keelhaul.leader.roster import GRACE_S, Roster, RosterKeeper
from keelhaul.leader.sizing import Demand, executors_wanted, machines_wanted, reweighed
from keelhaul.leader.slots import assign, pool_slots, trade
from keelhaul.telemetry.counters import Counters

_CHECKED_SERVERS = 32
# A review takes time for each server, and news comes more often the more there are. So in a large
# pool the news gathers for this long a server. Holders avoid a server that is down meanwhile.
_LARGE_POOL, _GATHER_S_A_SERVER = 256, 0.000_2
# Among many executors, those that come or go soon after a deal share the next one.
_MANY_EXECUTORS, _REST_S_AN_EXECUTOR = 64, 0.000_5
# New settings reach every process within this time. Until then, one that differs from the dealer
# is not sent a large pool's whole list.
_SETTINGS_SPREAD_S = 2.0
# Jobs take about this long to follow their slots. Until then, an executor's utilization says little
# about whether its share is right.
_REWEIGH_S = 8.0
# So an executor is added once the holders' memory is half full, well before a tenant is refused.
_CORES_A_FULL_MEMORY = 1.6
# How many routers' learning each one takes in.
_TEACHERS = 12


class Dealer:
    def __init__(
        self,
        partitions: int,
        attached: dict[int, Attached],
        outbox: dict[int, list[Order]],
        isolation: Isolation,
        counters: Counters,
    ) -> None:
        self.attached, self.outbox, self._counters = attached, outbox, counters
        # Those that have slots, and so take jobs.
        self.holders: list[Attached] = []
        # Those that take no more jobs, but keep slots for the graphs that they cannot give back.
        self._leaving: list[Attached] = []
        self.demand = Demand(0.0)
        self.roster, self.isolation, self.patience = RosterKeeper(), isolation, Patience()
        # Whether what nobody has claimed may be dealt.
        self.is_settled = False
        self._listing = Pool({}, digest_of({}))
        # When those that still differ from it are sent it.
        self._listing_due_at = -math.inf
        # By model.
        self._models: dict[str, Model] = {}
        self._pool: dict[str, Slots] = {}
        # What the last deal started from, if it moved nothing.
        self._left_alone: dict[str, tuple[object, ...]] = {}
        self._key_in_turn: bytes | None = None
        self._now = self._reweigh_at = 0.0
        self._lessons = 0
        self._gathered_until, self._rests_until = math.inf, -math.inf
        self._random = Random(0)
        self._is_stale = self._is_awaited = self._may_revise = False
        # Whether a holder with a graph keeps out a better one, for lack of slots for both.
        self._has_stayer = False
        self.recount(partitions)

    @property
    def is_all_claimed(self) -> bool:
        claimed = sum(sum(executor.slots.values()) for executor in self.attached.values())
        return claimed >= sum(sum(part.values()) for part in self._pool.values())

    @property
    def wants_steps(self) -> bool:
        """Whether executors must say which models their steps need."""
        return bool(self._leaving) or any(e.status.stranded for e in self.attached.values())

    def configure(self, models: Sequence[Model]) -> None:
        named = {model.name: model for model in models}
        if list(named.items()) == list(self._models.items()):
            return
        self._pool = {
            name: self._pool[name] if self._models.get(name) == model else pool_slots(model)
            for name, model in named.items()
        }
        self._models, self._left_alone, self._is_stale = named, {}, True
        if (digest := digest_of(listing := listing_of(models))) != self._listing.digest:
            self._listing = Pool(listing, digest)
            if sum(map(len, listing.values())) >= _LARGE_POOL:
                self._listing_due_at = self._now + _SETTINGS_SPREAD_S
            for executor in self.attached.values():
                self._send_listing(executor)

    def recount(self, partitions: int) -> None:
        self._partitions, self._is_stale = partitions, True
        # With one partition, a process that has lost the dealer has lost its only leader, and stops
        # without hearing of the roster.
        self.roster.grace_s = GRACE_S if partitions > 1 else 0.0

    def lead(self, now: float) -> None:
        self.is_settled, self._may_revise, self._now = False, True, now
        self.roster.begin_term(now)

    def attach(self, now: float, executor: Attached, attach: Attach) -> None:
        self.roster.note_return(executor.process)
        executor.overstays, executor.was_occupied = dict(attach.status.overstays), attach.occupied
        if attach.stint and attach.stint == self.roster.stint_of(executor.process):
            executor.slots = attach.slots
        if self.is_settled:
            # A latecomer's slots have gone to others.
            executor.take_slots({})
        self._send_listing(executor)
        if not executor.slots:
            # It must know which servers are being left alone before it gets slots on them.
            news = [other.news for other in self.attached.values() if other.news]
            self.outbox[executor.connection] += [each for at, each in news if now - at < SILENCE_S]
        self._is_stale = self._may_revise = True

    def detach(self, executor: Attached) -> None:
        """Its slots are dealt at once, but count as filled until the roster lets them be used."""
        self.roster.note_lost(
            executor.process, Counter(executor.slots) + Counter(executor.overstays)
        )
        self.holders = [other for other in self.holders if other is not executor]
        self._leaving = [other for other in self._leaving if other is not executor]
        self._is_stale = self._may_revise = True

    def hear_roster(self, now: float, roster: Roster) -> None:
        self.roster.note_committed(now, roster)
        self._is_stale = self._may_revise = True

    def revise_roster(self, now: float, *, has_claims: bool) -> Roster | None:
        """What to propose. `has_claims` says that executors have had their time to attach."""
        if not self._may_revise:
            return None
        listed = self.roster.committed.stints
        if waits := self.patience.waits(now, len(listed.keys() - self._processes()), len(listed)):
            self._unsettle()
        may_remove = has_claims and not (waits or self.isolation.awaits_hand_over(now))
        self._may_revise = not may_remove
        holders = self.roster.committed.holders
        if self.is_settled and self._partitions > 1:
            holders = tuple(sorted({holder.profile.machine for holder in self.holders}))
        return self.roster.propose(self._processes(), holders, may_remove=may_remove)

    def hear(self, executor: Attached, last: Status) -> None:
        """The executor has a new status in place of `last`."""
        status = executor.status
        self._send_listing(executor)
        if status.learned is not None:
            executor.news = executor.heard_at, (learned := Learned(status.learned))
            self._pass_on(learned, executor.connection)
        for holder in self.holders if status.answered else ():
            if servers := [url for url in status.answered if url in holder.status.down]:
                self.outbox[holder.connection].append(Reachable(servers))
        if status.version == executor.version and status.overstays != executor.overstays:
            executor.overstays = dict(status.overstays)
            self._review_soon()
        if status.version == executor.version and self.is_settled:
            if status.tried:
                self._trade_for(executor, status.tried)
            for model, failed in status.stranded.items():
                self._trade_for_stranded(executor, model, failed)
        if standing(status) != standing(last):
            self._is_stale = True
        elif status.down != last.down or (
            (width := max(status.width, last.width)) and self._may_move_for(width)
        ):
            self._review_soon()

    def note_time(self, now: float) -> None:
        self._now = now
        self._is_stale |= now >= self._gathered_until

    def tick(self, now: float, rereading_s: float) -> None:
        """Call a few times a second while this process leads, with the placer's `rereading_s`."""
        if self._partitions > 1:
            self.isolation.observe_as_dealer(now, self.holders)
        if self.is_settled:
            self._is_stale |= self._key_in_turn != key_to_try(now, self._fittest(), len(self._pool))
            if self._leaving or self._has_stayer:
                self._review_soon()
            self._resize(now, rereading_s)
            if self._is_awaited != self._are_slots_awaited():
                self._send_holds()

    def review(self, now: float, *, has_claims: bool) -> None:
        """Deals again if anything that the deal depends on has changed."""
        self._is_stale |= self.roster.free_slots(now)
        if has_claims and not self.is_settled and self.roster.is_complete(now, self._processes()):
            self.is_settled = self._is_stale = self._may_revise = True
            nodes = [e for e in self.attached.values() if e.slots and not e.profile.is_runner]
            self.demand = Demand(now, max(1, len(nodes)))
        if not self._is_stale or now < self._rests_until:
            return
        self._is_stale, self._gathered_until = False, math.inf
        if self.is_settled and len(self.attached) >= _MANY_EXECUTORS:
            self._rests_until = now + _REST_S_AN_EXECUTOR * len(self.attached)
        if self.is_settled:
            self._assign_slots()
        holders = [e for e in self.attached.values() if e.slots and e not in self._leaving]
        if holders != self.holders:
            self.holders, self._reweigh_at = holders, now + _REWEIGH_S
            self._may_revise = True
        self._send_holds()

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

    def _unsettle(self) -> None:
        """Starts over as a new dealer would, so that those who return keep their slots."""
        for executor in self.attached.values() if self.is_settled else ():
            executor.was_occupied = executor.hold.occupied if executor.hold else {}
        self.is_settled = False

    def _send_listing(self, executor: Attached) -> None:
        """Only a digest, to the many that have the same servers."""
        pool = self._listing
        if executor.pool is pool:
            return
        if executor.status.listing == pool.digest:
            pool = Pool(None, pool.digest)
        elif executor.pool is not None and self._now < self._listing_due_at:
            return
        if pool != executor.pool:
            executor.pool = pool
            self.outbox[executor.connection].append(pool)

    def _processes(self) -> list[int]:
        return [executor.process for executor in self.attached.values()]

    def _steps(self, executors: Iterable[Attached]) -> Steps:
        """Until an executor has said, each of its jobs may need any model."""
        normal, background = Counter[str](), Counter[str]()
        for e in executors:
            if (steps := e.status.steps) is None:
                counts = e.count_steps(), len(e.background_jobs) + e.load.background_jobs
                steps = Steps(*[dict.fromkeys(self._pool, count) for count in counts])
            normal += Counter(steps.normal)
            background += Counter(steps.background)
        return Steps(normal, background)

    def _may_move_for(self, width: int) -> bool:
        """In a large pool, every holder has room for wide jobs."""
        counts = (sum(part.values()) for part in self._pool.values())
        return len(self.holders) > 1 and any(0 < n < 2 * len(self.holders) * width for n in counts)

    def _review_soon(self) -> None:
        if (servers := sum(map(len, self._pool.values()))) < _LARGE_POOL:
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

    def _resize(self, now: float, rereading_s: float) -> None:
        """A server that changes holder loses its caches, since only the old one knew of them."""
        before = self.demand.executors
        utilizations = [executor.status.utilization for executor in self.holders]
        fill = sum([e.load.text_bytes / e.load.most_text_bytes for e in self.holders])
        self.demand.observe(now, max(sum(utilizations), _CORES_A_FULL_MEMORY * fill), rereading_s)
        if self.demand.executors != before:
            self._is_stale = True
        elif now >= self._reweigh_at and len(self.holders) > 1:
            self._reweigh_at = now + _REWEIGH_S
            bearable = utilization_of(0.0, bearable_lateness_s(rereading_s))
            weights = reweighed([each.weight for each in self.holders], utilizations, bearable)
            for executor, weight in zip(self.holders, weights, strict=True):
                self._is_stale |= weight != executor.weight
                executor.weight = weight

    def _assign_slots(self) -> None:
        chosen, self._leaving = self._keep_graphs_going(self._choose_holders())
        usual, weights = [e.weight for e in chosen], self._weigh_leaving(chosen)
        chosen += self._leaving
        down = {url for e in chosen for url in e.status.down if url in e.slots}
        jobs, widths = sum([e.known_jobs for e in chosen]), [e.status.width for e in chosen]
        widths = widths if any(widths) and self._may_move_for(max(widths)) else []
        shares: dict[Attached, dict[str, Slots]] = {e: {} for e in chosen}
        for name, part in self._pool.items():
            wide = [
                min(width, self._steps([e]).normal.get(name, 0)) if e in self._leaving else width
                for e, width in zip(chosen, widths, strict=False)
            ]
            held = [e.shares.get(name, e.slots) for e in chosen]
            # Jobs matter only beside wide ones.
            asked = part, held, part.keys() & down, usual + weights[name], jobs * any(wide), wide
            dealt = held if asked == self._left_alone.get(name) else assign(*asked)
            self._left_alone[name] = asked if dealt == held else ()
            for executor, share in zip(chosen, dealt, strict=True):
                shares[executor][name] = share
        for executor in self.attached.values():
            if not (own := shares.get(executor, {})) or own != executor.shares:
                slots = functools.reduce(operator.ior, own.values(), Slots())
                self._counters.slots_moved += executor.take_slots(slots, own)

    def _trade_for(self, executor: Attached, tried: list[str]) -> None:
        """A step gives up only after the servers that others hold have had their chance."""
        down = {url for each in self.attached.values() for url in each.status.down}
        parts = [part for part in self._pool.values() if not part.keys().isdisjoint(tried)]
        usable = {url for part in parts for url in part} - down
        self._trade(executor, self.holders + self._leaving, tried, usable)

    def _trade_for_stranded(self, executor: Attached, model: str, failed: list[str]) -> None:
        """A holder with no step cannot find that its server has recovered, so it gives that up."""
        servers = set(self._pool.get(model, ()))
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
        if not busy or self._key_in_turn is not None:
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
        if any(e.known_jobs and e.status.steps is None for e in holders + leaving):
            # They are asked at the next ping, and a graph that moves starts its steps again.
            return False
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
            return {model: [] for model in self._pool}
        usual = statistics.fmean([e.count_steps() + 1 for e in holders])
        weights = [max(e.count_steps(), 1) / usual for e in self._leaving]
        steps, slots = self._steps(holders).normal, self._working_slots(holders + self._leaving)
        by_model, old = dict.fromkeys(self._pool, weights), self._steps(self._leaving)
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
        return {
            model: count
            for model, part in self._pool.items()
            if (count := sum(n for url, n in part.items() if url not in down))
        }

    def _fittest(self) -> list[Attached]:
        return fittest([e for e in self.attached.values() if self.roster.stint_of(e.process)])

    def _choose_holders(self) -> list[Attached]:
        fit = self._fittest()
        self._key_in_turn = key = key_to_try(self._now, fit, len(self._pool))
        if key is None:
            fit = sparing_the_logs(fit, self._partitions)
        runners = sum(executor.profile.is_runner for executor in fit)
        pool = list(self._pool.values())
        spread = machines_wanted(pool, fit) if key is None else 1
        count = executors_wanted(pool, max(self.demand.executors, spread), runners)
        return preferred(fit, count, key, self._partitions, spread)

    def _send_holds(self) -> None:
        overstays, self._is_awaited = self.roster.filled(), self._are_slots_awaited()
        for executor in self.attached.values():
            overstays.update(executor.overstays)
        for executor in self.attached.values():
            slots, own = executor.slots, executor.overstays
            occupied = {
                url: min(count, slots[url])
                for url in filter(overstays.__contains__, slots if overstays else ())
                if (count := overstays[url] - own.get(url, 0)) > 0
            }
            if not self.is_settled:
                # Whoever fills them may have yet to attach.
                occupied = dict(Counter(occupied) | Counter(executor.was_occupied))
            give_way, is_leaving = self._is_awaited and bool(own), executor in self._leaving
            stint = self.roster.stint_of(executor.process)
            hold = Hold(
                executor.version, slots, occupied, give_way, stint, is_leaving, executor.weight
            )
            if hold != executor.hold:
                executor.hold = hold
                self.outbox[executor.connection].append(hold)

    def _are_slots_awaited(self) -> bool:
        return any(
            not filled.keys().isdisjoint(self._pool.get(model, ()))
            for e in self.attached.values()
            if e.hold and e.known_jobs and (filled := e.hold.occupied)
            for model in self._steps([e]).normal
        )
