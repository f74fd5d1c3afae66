"""Finds the earlier turn whose text a new job begins with, so that only the rest is sent."""

import hashlib
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from keelhaul.jobs.kept import Kept
from keelhaul.jobs.latest_parts import PartName
from keelhaul.jobs.packing import (
    Turn,
    is_kept_parsed,
    join_request,
    pack_frames,
    split_request,
    unpack_frames,
    with_earlier_turns,
)
from keelhaul.jobs.records import Accepted, Part, Place
from keelhaul.jobs.shared_text import (
    MOST_DEPTH,
    OWN_CHILDREN,
    child_of,
    key_hash_of,
    parent_of,
    span_s,
)
from keelhaul.leader.protocol import Offer

_MOST_PARTS = 100_000
_TREE_BYTES = 16
# An agent may ask some questions on the side before its next turn.
_HELD_A_TREE = 4
# Trees that begin close together are given one time, so that a ledger has few to keep.
_TIMES_A_SPAN = 8
# With less, turns would only be stored twice: as parts, and then whole.
_LEAST_SPAN_S = 0.5


@dataclass(slots=True)
class _Known:
    place: Place
    # When its tree's root was proposed.
    root_s: float
    # The numbers that this leader may still give to its children.
    free: range = range(OWN_CHILDREN)
    # The connection of the executor that was given its job, and that job's id.
    executor: int | None = None
    job_id: str = ""


class KnownParts:
    """Those that one shard's leader has proposed or inherited, and may give children to."""

    def __init__(self) -> None:
        # It is `Ledger.inherit_part` for the leader's term, once that has begun.
        self.inherit: Callable[[PartName], tuple[Place, int] | None] = lambda name: None
        # Oldest first.
        self._parts = OrderedDict[PartName, _Known]()
        self._names: dict[Place, PartName] = {}
        # By tree: for its latest parts, all the frames from the root on.
        self._frames = Kept[dict[Place, list[bytes]]]()
        # Infinite until it is known.
        self.span_s = math.inf
        self._closed_through_s = -math.inf

    @property
    def takes_parts(self) -> bool:
        return _LEAST_SPAN_S <= self.span_s < math.inf

    def tick(self, clock_s: float, on_disk_s: float) -> None:
        """Call it before proposing an expiry, so that no later part joins an expired tree."""
        self.span_s = span_s(on_disk_s)
        self._closed_through_s = max(self._closed_through_s, clock_s - self.span_s)
        self._frames.expire(clock_s)
        while self._parts:
            oldest = next(iter(self._parts.values()))
            if oldest.root_s > self._closed_through_s:
                return
            self.forget(oldest.place)

    def forget(self, place: Place) -> None:
        """The part gets no more children."""
        if (name := self._names.pop(place, None)) is not None:
            del self._parts[name]
        if (held := self._frames.get(place.tree)) and held.pop(place, None) and not held:
            self._frames.pop(place.tree)

    def complete(self, job: Accepted, turns: list[Turn]) -> tuple[Accepted, list[Turn]] | None:
        """The job with the frames that its sender left out, and its turns. None if it cannot be."""
        for at, parent in self._known(job, turns):
            if earlier := self._held_frames(parent):
                body = with_earlier_turns(job.body, earlier, turns[at].frames)
                more = len(earlier) - turns[at].frames
                return replace(job, body=body), [
                    Turn(t.digest, t.frames + more) for t in turns[at:]
                ]
        return None

    def split(self, clock_s: float, job: Accepted, turns: Sequence[Turn]) -> tuple[Part, Accepted]:
        """The job's new text, and the job without any. Propose both next, in that order."""
        head, frames = split_request(job.body)
        with_room = (each for each in self._known(job, turns) if each[1].free)
        at, parent = next(with_room, (0, None))
        if parent is not None and len(parent.place.path) + 1 < MOST_DEPTH:
            new = frames[turns[at].frames :]
            known = _Known(child_of(parent.place, parent.free[0]), parent.root_s)
            parent.free = parent.free[1:]
            if earlier := self._held_frames(parent):
                frames = earlier + new
        else:
            tree = hashlib.blake2b(job.job_id.encode(), digest_size=_TREE_BYTES).digest()
            began_s = clock_s - clock_s % (max(self.span_s, _LEAST_SPAN_S) / _TIMES_A_SPAN)
            known, new = _Known(Place(tree, b"", began_s), clock_s), frames
        self._remember((job.tenant, job.is_unstored, turns[-1].digest), known)
        self._hold(clock_s, place := known.place, frames)
        owner = job.job_id, job.created_at, job.is_unstored, job.tenant
        part = Part(key_hash_of(place), place, pack_frames(new), *owner, turns[-1].digest)
        return part, replace(job, body=head, place=place)

    def short_offer(self, job: Accepted, part: Part, executor: int | None) -> Offer | None:
        """Notes who gets a job that was just split. None unless it was given the turn before."""
        if not is_kept_parsed(job.body):
            return None
        own = self._parts[self._names[part.place]]
        own.executor, own.job_id = executor, job.job_id
        name = self._names.get(parent_of(part.place)) if part.place.path else None
        if name is None or (parent := self._parts[name]).executor != executor:
            return None
        head, frames = split_request(job.body)
        body = join_request(head, frames[-1 - len(unpack_frames(part.body)) :])
        return Offer(replace(job, body=body), is_binding=True, follows=parent.job_id)

    def _known(self, job: Accepted, turns: Sequence[Turn]) -> Iterator[tuple[int, _Known]]:
        """The turns whose trees are open, each with its position, the latest first."""
        for at in reversed(range(len(turns))):
            name = job.tenant, job.is_unstored, turns[at].digest
            if (known := self._parts.get(name)) is None and (found := self.inherit(name)):
                place, number = found[0], OWN_CHILDREN + found[1]
                known = _Known(place, place.began_s, range(number, number + 1))
                self._remember(name, known)
            if known is not None and known.root_s > self._closed_through_s:
                yield at, known

    def _held_frames(self, known: _Known) -> list[bytes] | None:
        return (self._frames.get(known.place.tree) or {}).get(known.place)

    def _hold(self, clock_s: float, place: Place, frames: list[bytes]) -> None:
        older = list((self._frames.get(place.tree) or {}).items())
        held = dict([*older, (place, frames)][-_HELD_A_TREE:])
        # The lists have most of their frames in common.
        size = sum(map(len, set().union(*held.values())))
        self._frames.put(clock_s, place.tree, held, size)

    def _remember(self, name: PartName, known: _Known) -> None:
        if name in self._parts:
            self.forget(self._parts[name].place)
        elif len(self._parts) == _MOST_PARTS:
            self.forget(next(iter(self._parts.values())).place)
        self._parts[name], self._names[known.place] = known, name
