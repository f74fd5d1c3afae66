"""Who belongs to the cluster, and which sets of nodes are quorums.

A change passes through these stages, each an entry in every shard's log:

    STABLE    {a, b, c} vote
    LEARNING  d and e get the log, but count for nothing
    JOINT     a quorum is a majority of {a, b, c} and a majority of {c, d, e}
    RETIRING  {c, d, e} vote; a and b stay until their ended jobs have been copied
    STABLE    {c, d, e} vote

A change with nobody to add or nobody to retire passes through them all the same. An upgrade of the
protocol takes two such entries, between two changes. So do more partitions: the first founds
their logs, and the second begins a generation, in which new jobs are spread over all of them.
"""

import enum
from collections.abc import Collection, Iterable, Mapping
from collections.abc import Set as AbstractSet
from random import Random
from typing import TypeVar

import msgspec
from msgspec.structs import replace

# From the top, a term holds a count of elections, random bits and the id of its candidate. The id
# keeps two candidates from sharing one. The random bits do that for a disk that was put back.
_ID_BITS, _COUNT_SHIFT = 12, 32
MAX_IDS = 1 << _ID_BITS
# An incarnation has this much room for a version.
MAX_VERSIONS = 1 << 14
# The protocol of release 0.5.0, the last that did not record its own.
UNVERSIONED = 3

_N = TypeVar("_N", int, float)


def leader_of_term(term: int) -> int:
    return term % MAX_IDS


def count_of_term(term: int) -> int:
    return term >> _COUNT_SHIFT


def first_term_of(count: int) -> int:
    return count << _COUNT_SHIFT


def next_term(after: int, node: int, random: Random) -> int:
    drawn = random.getrandbits(_COUNT_SHIFT - _ID_BITS) << _ID_BITS
    return first_term_of(count_of_term(after) + 1) | drawn | node


class Stage(enum.IntEnum):
    STABLE = 0
    LEARNING = 1
    JOINT = 2
    RETIRING = 3


class Member(msgspec.Struct, frozen=True, array_like=True):
    name: str
    # As "host:port". Empty for the founders until the first change, as every file lists those.
    peer: str = ""


class Founding(msgspec.Struct, frozen=True, array_like=True):
    """How the partitions in range(start, stop) were added."""

    start: int
    stop: int
    # The ids of the members' disks. One that has yet to open the new logs has lost nothing.
    disks: tuple[bytes, ...]
    # The tokens of the members' processes. One of these has had no earlier start in the new logs.
    tokens: tuple[bytes, ...]
    # What those logs begin with, but for its `foundings`.
    membership: "Membership"


class Membership(msgspec.Struct, frozen=True, array_like=True):
    # Rises by one with each stage.
    version: int
    stage: Stage
    # By id: every node that gets the log. A name that leaves and returns gets a new id.
    members: dict[int, Member]
    # The voters before and after the change. They are the same in a stable membership.
    before: frozenset[int]
    after: frozenset[int]
    next_id: int
    # The version of the peer protocol and of the log's records that every member must speak.
    protocol: int = UNVERSIONED
    # The number of partitions in each generation after the first. See `membership/generations.py`.
    generations: tuple[int, ...] = ()
    foundings: tuple[Founding, ...] = ()

    @classmethod
    def founding(cls, names: Iterable[str], protocol: int = UNVERSIONED) -> "Membership":
        members = dict(enumerate(map(Member, names)))
        voters = frozenset(members)
        return cls(0, Stage.STABLE, members, voters, voters, len(members), protocol)

    @property
    def voter_sets(self) -> tuple[frozenset[int], ...]:
        """A quorum holds a majority of each."""
        if self.stage is Stage.JOINT:
            return self.before, self.after
        return (self.eligible,)

    @property
    def voters(self) -> frozenset[int]:
        return self.before | self.after if self.stage is Stage.JOINT else self.eligible

    @property
    def eligible(self) -> frozenset[int]:
        """The voters that should lead, which leaves out those on their way out."""
        return self.before if self.stage is Stage.LEARNING else self.after

    @property
    def generation(self) -> int:
        """A generation is named by its number of partitions, but the first by 0."""
        return self.generations[-1] if self.generations else 0

    @property
    def opened(self) -> int:
        """The generation for which there are logs, though it may not have begun."""
        return self.foundings[-1].stop if self.foundings else self.generation

    @property
    def is_growing(self) -> bool:
        return self.opened > self.generation

    @property
    def is_at_rest(self) -> bool:
        return self.stage is Stage.STABLE and not self.is_growing

    def to_found(self, partition: int, disk_id: bytes) -> "Membership | None":
        """What an added partition's log begins with, if that disk is one of its founders."""
        for count, founding in enumerate(self.foundings, 1):
            if founding.start <= partition < founding.stop and disk_id in founding.disks:
                return replace(founding.membership, foundings=self.foundings[:count])
        return None

    def was_added_under(self, partition: int, token: bytes) -> bool:
        return any(f.start <= partition < f.stop and token in f.tokens for f in self.foundings)

    def id_of(self, name: str) -> int | None:
        return next((node for node, member in self.members.items() if member.name == name), None)

    def names(self, nodes: Iterable[int]) -> list[str]:
        return sorted(self.members[node].name for node in nodes)

    def has_removed(self, node: int) -> bool:
        return node < self.next_id and node not in self.members

    def is_quorum(self, nodes: Collection[int]) -> bool:
        return all(is_majority(nodes, voters) for voters in self.voter_sets)

    def reached_by_quorum(self, values: Mapping[int, _N], default: _N) -> _N:
        """The highest value that every node of some quorum has reached."""
        return min(
            sorted([values.get(node, default) for node in voters])[(len(voters) - 1) // 2]
            for voters in self.voter_sets
        )

    def meets_every_quorum(self, reporters: AbstractSet[int], me: int, *, intact: bool) -> bool:
        """Whether any quorum that `me` was ever part of holds one of the `reporters` too.

        They also overlap the reporters of any other start of `me`, which takes a whole majority if
        it is not a voter. A sole voter's quorums hold nobody else, so its disk has to be `intact`.
        """
        return all(
            intact if voters == {me} else len(voters & reporters) >= reports_needed(voters, me)
            for voters in self.voter_sets
        )

    def with_learners(self, wanted: Iterable[Member]) -> "Membership":
        """The first stage of a change from this stable membership to the `wanted` nodes."""
        members, after, next_id = dict(self.members), set(), self.next_id
        for member in sorted(wanted, key=lambda member: member.name):
            if (node := self.id_of(member.name)) is None:
                node, next_id = next_id, next_id + 1
            members[node] = member
            after.add(node)
        learning = replace(self, version=self.version + 1, stage=Stage.LEARNING)
        return replace(learning, members=members, after=frozenset(after), next_id=next_id)

    def with_addresses(self, peers: Mapping[str, str]) -> "Membership":
        """The same, with the `peers` address of each member that is on its way out.

        The files of new nodes do not list those members, yet new nodes must reach them to recover.
        """
        leaving = {node: self.members[node] for node in self.before - self.after}
        found = {node: replace(m, peer=peers.get(m.name, m.peer)) for node, m in leaving.items()}
        return replace(self, members=self.members | found)

    def advanced(self) -> "Membership":
        """The next stage of the change that is under way."""
        if self.is_growing:
            begun = *self.generations, self.opened
            return replace(self, version=self.version + 1, generations=begun)
        if self.stage is Stage.RETIRING:
            return self.settled_on(self.after)
        return replace(self, version=self.version + 1, stage=Stage(self.stage + 1))

    def settled_on(self, voters: frozenset[int]) -> "Membership":
        members = {node: member for node, member in self.members.items() if node in voters}
        stable = replace(self, version=self.version + 1, stage=Stage.STABLE)
        return replace(stable, members=members, before=voters, after=voters)

    def with_partitions(
        self, added: range, disks: Iterable[bytes], tokens: Iterable[bytes] = ()
    ) -> "Membership":
        first = replace(self, version=self.version + 1, foundings=())
        founding = Founding(added.start, added.stop, tuple(disks), tuple(tokens), first)
        return replace(first, foundings=(*self.foundings, founding))

    def upgraded(self, protocol: int) -> "Membership":
        """The same stable membership, under a newer protocol."""
        return replace(self, version=self.version + 1, protocol=protocol)


def reports_needed(voters: frozenset[int], me: int) -> int:
    return (len(voters) - (me in voters)) // 2 + 1


def is_majority(nodes: Collection[int], voters: frozenset[int]) -> bool:
    return 2 * len(voters.intersection(nodes)) > len(voters)
