"""Drives a change of nodes, partitions or protocol, at the leader of the first partition.

The stage is in the log, so whichever node leads next carries the change on, with or without the
command that asked for it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Literal

from keelhaul.api.service import Growth, MembershipChange, Upgrade, WantedNodes
from keelhaul.config.schema import Config, split_address
from keelhaul.consensus.changes import Progress, UnsafeChange
from keelhaul.consensus.membership import Member, Membership, Stage
from keelhaul.consensus.replica import Replica
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem
from keelhaul.membership.address_book import AddressBook
from keelhaul.membership.own_identity import OwnIdentity
from keelhaul.membership.port_trial import UNDECIDED
from keelhaul.membership.roll_call import RollCall
from keelhaul.membership.room_check import LAGGING_PARTITIONS, RoomCheck
from keelhaul.peers import protocol
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Mesh

_STEP_S = 0.1
_CheckRoom = Callable[[range], Awaitable[dict[bytes, str]]]


class Coordinator:
    def __init__(
        self,
        replica: Replica,
        own: OwnIdentity,
        config: Callable[[], Config],
        mesh: Mesh,
        *,
        book: Callable[[], AddressBook],
        guests: Callable[[], Iterable[tuple[str, Link]]],
        tell_partitions: Callable[[Membership], Awaitable[list[Progress] | None]],
        confirm: Callable[[int], Awaitable[None]],
        pump: Callable[[], None],
    ) -> None:
        """`tell_partitions` passes a membership to the other partitions, and returns their
        progress if all answer. `confirm` returns once this replica of a shard is current.
        `guests` gives the link of each process that works for this partition, with its machine.
        """
        self._replica = replica
        self._own = own
        self._mesh = mesh
        self._book = book
        self._guests = guests
        self._config = config
        self._tell_partitions = tell_partitions
        self._confirm = confirm
        self._pump = pump
        # An upgrade announced up to this version is not carried on: a roll-back may have followed.
        self._lapsed_version = replica.shards[0].membership.version
        self._roll_call: RollCall | None = None
        self._room_check: RoomCheck | None = None
        self._now = asyncio.get_running_loop().time

    async def run(self) -> None:
        try:
            await self._carry_changes_on()
        finally:
            self._end_room_check()

    async def _carry_changes_on(self) -> None:
        replica, settled_version = self._replica, 0
        while True:
            await next_tick(_STEP_S)
            membership = replica.membership
            is_settled = not self._is_finalizing() and membership.version == settled_version
            if is_settled or not replica.changes.coordinates:
                continue
            others = await self._tell_partitions(membership)
            if others is None or replica.membership is not membership:
                continue
            if not membership.is_at_rest:
                replica.changes.advance(self._now(), others)
                self._pump()
            elif self._is_finalizing():
                replica.changes.upgrade(self._now(), protocol.NEWEST, others, is_announced=True)
                self._pump()
            elif not self._waiting_for(membership, others):
                settled_version = membership.version

    @property
    def coordinates(self) -> bool:
        """Whether this is the node to ask. Only then may it be asked for a change."""
        return self._replica.changes.coordinates

    @property
    def cluster_id(self) -> str:
        layout = self._own.identity.layout
        return layout.id.hex() if layout else ""

    async def finalize(self) -> Upgrade:
        """Order the newest protocol that any machine speaks, and say whether that is committed."""
        await self._confirm(0)
        membership = self._replica.membership
        others = await self._tell_partitions(membership)
        spoken = self._protocols(membership)
        in_force = protocol.in_force(membership.protocol)
        if (goal := max(spoken.values())) <= in_force:
            is_done = self._is_everywhere(membership, others)
            return Upgrade("done" if is_done else "changing", in_force)
        if self._is_finalizing():
            return Upgrade("changing", in_force)
        try:
            _require_rest(
                membership, absent=[name for name, newest in spoken.items() if not newest]
            )
            if old := sorted(name for name, newest in spoken.items() if newest < goal):
                raise UnsafeChange(f"These have yet to be upgraded: {', '.join(old)}.")
            if others is not None and self._replica.membership is membership:
                self._replica.changes.upgrade(self._now(), goal, others, is_announced=False)
        except UnsafeChange as error:
            raise _refusal(error) from None
        self._pump()
        return Upgrade("changing", in_force)

    async def repartition(self, wanted: int, check_room: _CheckRoom) -> Growth:
        """Order that many partitions, and say whether they all take jobs.

        `check_room` gives the disk id of each node that answers, and any obstacle that it has.
        """
        await self._confirm(0)
        replica, membership = self._replica, self._replica.membership
        known = self._own.identity.with_membership(membership).generations
        if wanted == known.opened:
            others = await self._tell_partitions(membership)
            if not membership.is_growing and self._is_everywhere(membership, others):
                return Growth("done", wanted)
            return Growth("changing", known.partitions, "the nodes to open the new partitions")
        try:
            if wanted % known.opened:
                raise UnsafeChange(
                    f"{wanted} is no multiple of the cluster's {known.opened} partitions."
                )
            check = self._room_check
            if check is None or check.has_ended or check.partitions != wanted:
                self._end_room_check()
                check = self._room_check = RoomCheck(
                    wanted,
                    partial(self._try_growth, membership, range(known.opened, wanted), check_room),
                    lambda: replica.membership is membership and self.coordinates,
                )
            return Growth("changing", known.partitions, await check.waiting_for())
        except UnsafeChange as error:
            raise _refusal(error) from None

    async def _try_growth(
        self, membership: Membership, added: range, check_room: _CheckRoom
    ) -> list[str] | None:
        """One round of a `RoomCheck`."""
        replica = self._replica
        if self._has_ordered_after(membership):
            return []
        absent = membership.members.keys() - {replica.me, *replica.up_peers()}
        _require_rest(membership, membership.names(absent))
        others = await self._tell_partitions(membership)
        answers = await check_room(added)
        if replica.membership is not membership or not self.coordinates:
            return None
        undecided = [said for said in answers.values() if said.startswith(UNDECIDED)]
        if obstacles := sorted(said for said in answers.values() if said and said not in undecided):
            raise UnsafeChange(" ".join(obstacles))
        if len(answers) < len(membership.members):
            return None
        if others is not None and not undecided:
            tokens = filter(None, map(self._token_of, membership.names(membership.members)))
            replica.changes.add_partitions(self._now(), added.stop, answers, list(tokens), others)
            self._pump()
        return undecided

    def _has_ordered_after(self, membership: Membership) -> bool:
        """Whether the log holds a later one. That may yet commit, so nothing is refused now."""
        return self._replica.shards[0].membership.version > membership.version

    def _end_room_check(self) -> None:
        if self._room_check is not None:
            self._room_check.cancel()

    async def reconfigure(self, wanted: WantedNodes) -> MembershipChange:
        """Begin the change if it has not begun, and say where it stands."""
        # A deposed leader might take a change for done that has since been undone.
        await self._confirm(0)
        membership = self._replica.membership
        members = [Member(node.name, node.peer) for node in wanted.nodes]
        goal = membership.names(membership.after)
        is_goal = goal == sorted(member.name for member in members)
        if not is_goal and membership.stage is not Stage.STABLE:
            detail = f"A change to the nodes {', '.join(goal)} is under way. Let it end first."
            raise Problem(409, "conflict", detail)
        try:
            if not is_goal:
                self._replica.changes.plan(members)
            absent = await self._call_roll(membership, members)
            others = await self._tell_partitions(membership)
            if is_goal:
                waiting_for = self._waiting_for(membership, others)
                is_done = membership.stage is Stage.STABLE and not waiting_for
                return self._answer(membership, "done" if is_done else "changing", waiting_for)
            if absent or others is None or self._replica.membership is not membership:
                return self._answer(membership, "waiting", absent or LAGGING_PARTITIONS)
            # A request that was given up may arrive after later changes, and must not undo them.
            if wanted.version != membership.version:
                return self._answer(membership, "waiting", "")
            if not self._replica.changes.begin(self._now(), members, others, self._addresses()):
                return self._answer(membership, "waiting", LAGGING_PARTITIONS)
        except UnsafeChange as error:
            if self._has_ordered_after(membership):
                return self._answer(membership, "waiting", LAGGING_PARTITIONS)
            raise _refusal(error) from None
        self._pump()
        return self._answer(membership, "changing", "")

    async def _call_roll(self, membership: Membership, wanted: list[Member]) -> str:
        """Which new nodes are not yet waiting to be added. Raises if the file can never be met."""
        own = self._own.identity
        joining = {m.name: m.peer for m in wanted if membership.id_of(m.name) is None}
        moved = {m.name: m.peer for m in wanted if m.name not in joining and not self._is_at(m)}
        # A change that is under way has passed this check, and passes it again before it is done.
        if membership.stage is not Stage.STABLE or not (joining or moved):
            return ""
        if self._roll_call is None or not self._roll_call.answers_for(joining | moved):
            self._roll_call = RollCall(own, self._config, joining | moved)
        introductions = self._roll_call.introductions
        if not await self._roll_call.ends_soon():
            return f"{', '.join(joining | moved)} to finish a slow handshake"
        self._roll_call = None
        answered = introductions.answered
        for name, address in moved.items():
            # One process may have several addresses, such as a host's name and its number.
            if name not in answered or answered[name][1] != self._token_of(name):
                raise UnsafeChange(
                    f"The file puts {name} at {address}, where that node does not answer. To move "
                    "a node, give it another name, or replace its machine and reload first."
                )
        for name in joining.keys() & answered.keys():
            if answered[name][0].layout not in (None, own.layout):
                raise UnsafeChange(f"Node {name} belongs to another cluster. Empty its folder.")
        absent = [n for n in joining if n not in answered or answered[n][0].layout is not None]
        if not absent:
            return ""
        places = ", ".join(f"{name} at {joining[name]}" for name in absent)
        return f"{places} to run on an empty folder{introductions.refusals()}"

    def _is_finalizing(self) -> bool:
        """Whether an upgrade is under way. An announcement lapses once an old machine connects."""
        log, ordered = self._replica.shards[0].memberships, self._replica.membership
        # A version is used again if its entry was replaced.
        self._lapsed_version = min(self._lapsed_version, log.newest.version)
        if log.newest.protocol > ordered.protocol:
            return True
        if protocol.in_force(ordered.protocol) >= protocol.NEWEST or not log.announces_upgrade:
            return False
        oldest = min(filter(None, self._protocols(ordered).values()))
        # A node that is catching up cannot tell how old the announcement is.
        if oldest < protocol.NEWEST or not self._replica.up:
            self._lapsed_version = log.newest.version
        return log.newest.version > self._lapsed_version

    def _addresses(self) -> dict[str, str]:
        """Where the members are now. The book may have a returned name's earlier machine."""
        own, peers = self._own.identity.name, self._book().peers
        for node in self._config().nodes:
            link = self._link_to(node.name)
            if node.name == own or (link is not None and link.address == split_address(node.peer)):
                peers[node.name] = node.peer
        return peers

    def _is_at(self, member: Member) -> bool:
        """Whether this is the address at which this node reaches the member, or looks for it."""
        if (link := self._link_to(member.name)) is not None:
            return link.address == split_address(member.peer)
        return member.peer in self._book().addresses(self._config()).get(member.name, ())

    def _token_of(self, name: str) -> bytes | None:
        if name == self._own.identity.name:
            return self._mesh.token
        return link.token if (link := self._link_to(name)) else None

    def _link_to(self, name: str) -> Link | None:
        node = self._replica.membership.id_of(name)
        return None if node is None else self._mesh.outgoing.get(node)

    def _protocols(self, membership: Membership) -> dict[str, int]:
        """The newest that each member and connected runner speaks, or 0 if it is out of reach."""
        spoken = {machine: link.protocol for machine, link in self._guests()}
        for name in membership.names(membership.members):
            spoken[name] = link.protocol if (link := self._link_to(name)) else 0
        return spoken | {self._own.identity.name: protocol.NEWEST}

    def _is_everywhere(self, membership: Membership, others: list[Progress] | None) -> bool:
        """Whether every partition has committed it."""
        reports = [self._replica.changes.progress(), *(others or ())]
        return others is not None and all(each.version == membership.version for each in reports)

    def _waiting_for(self, membership: Membership, others: list[Progress] | None) -> str:
        if not self._is_everywhere(membership, others):
            return LAGGING_PARTITIONS
        reports = [self._replica.changes.progress(), *(others or ())]
        return next((report.waiting_for for report in reports if report.waiting_for), "")

    def _answer(
        self,
        membership: Membership,
        state: Literal["waiting", "changing", "done"],
        waiting_for: str,
    ) -> MembershipChange:
        nodes = membership.names(membership.voters)
        first = self._own.identity.founding
        is_first = (membership.voters, membership.next_id) == (first.voters, first.next_id)
        return MembershipChange(
            self.cluster_id, state, nodes, waiting_for, membership.version, is_first
        )


def _require_rest(membership: Membership, absent: list[str]) -> None:
    if not membership.is_at_rest:
        changed = "partitions" if membership.is_growing else "nodes"
        raise UnsafeChange(f"A change of {changed} is under way. Let it end first.")
    if absent:
        raise UnsafeChange(f"Every node must be up. Start {', '.join(sorted(absent))}.")


def _refusal(error: UnsafeChange) -> Problem:
    return Problem(409, "unsafe_change", f"{error} Nothing was changed.")
