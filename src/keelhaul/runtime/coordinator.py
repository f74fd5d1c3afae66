"""Drives a change of membership through its stages, at the leader of the first partition.

The stage is in the log, so whichever node leads next carries the change on, with or without the
command that asked for it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Literal

import msgspec

from keelhaul.api.service import MembershipChange, WantedNodes
from keelhaul.config.schema import Config
from keelhaul.consensus.changes import Progress, UnsafeChange
from keelhaul.consensus.membership import Member, Membership, Stage
from keelhaul.consensus.replica import Replica
from keelhaul.gateway.leader_calls import in_time
from keelhaul.jobs.problem import Problem, outcome_unknown, unavailable
from keelhaul.membership.introductions import Introductions
from keelhaul.membership.own_identity import OwnIdentity
from keelhaul.peers.calls import Interrupted
from keelhaul.peers.requests import Reconfigure
from keelhaul.runtime.partition_peers import PartitionPeers

_STEP_S = 0.1
_GREET_S = 2.0
_PARTITIONS = "every partition to catch up with the last change"


class Coordinator:
    def __init__(
        self,
        replica: Replica,
        own: OwnIdentity,
        config: Callable[[], Config],
        peers: PartitionPeers,
        *,
        tell_partitions: Callable[[Membership], Awaitable[list[Progress] | None]],
        confirm: Callable[[int], Awaitable[None]],
        pump: Callable[[], None],
    ) -> None:
        """`tell_partitions` passes a membership to this node's other partitions, and returns their
        progress if all answer. `confirm` returns once this replica of a shard is current.
        """
        self._replica = replica
        self._own = own
        self._peers = peers
        self._config = config
        self._tell_partitions = tell_partitions
        self._confirm = confirm
        self._pump = pump
        self._now = asyncio.get_running_loop().time

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_identity())
            await self._advance()

    async def serve(self, request: Reconfigure) -> MembershipChange:
        """Begin the change if it has not begun, and say where it stands."""
        if request.wanted.cluster not in (None, self._cluster_id):
            raise unavailable("This node belongs to another cluster.")
        async with in_time() as doubt:
            if self._replica.changes.coordinates:
                return await self._reconfigure(request.wanted)
            leader = self._replica.leader_of(0)
            link = None if leader is None else self._peers.mesh.outgoing.get(leader)
            if link is None or request.is_passed_on:
                raise unavailable("The cluster has no leader in reach.")
            doubt.raised = True
            try:
                answer = await self._peers.calls.call(link, Reconfigure(request.wanted, True))
            except Interrupted:
                raise outcome_unknown() from None
        return msgspec.msgpack.decode(answer, type=MembershipChange)

    async def _keep_identity(self) -> None:
        introduced = self._own.identity
        while True:
            await self._own.learn(self._replica.membership)
            if self._own.identity is not introduced:
                self._peers.introduce(introduced := self._own.identity)
            await asyncio.sleep(_STEP_S)

    async def _advance(self) -> None:
        replica, settled_version = self._replica, 0
        while True:
            await asyncio.sleep(_STEP_S)
            membership = replica.membership
            if membership.version == settled_version or not replica.changes.coordinates:
                continue
            others = await self._tell_partitions(membership)
            if others is None or replica.membership is not membership:
                continue
            if membership.stage is not Stage.STABLE:
                replica.changes.advance(self._now(), others)
                self._pump()
            elif not self._waiting_for(membership, others):
                settled_version = membership.version

    async def _reconfigure(self, wanted: WantedNodes) -> MembershipChange:
        replica = self._replica
        # A deposed leader might take a change for done that has since been undone.
        await self._confirm(0)
        membership = replica.membership
        waiting_for = self._waiting_for(membership, await self._tell_partitions(membership))
        goal = membership.names(membership.after)
        if goal == sorted(node.name for node in wanted.nodes):
            is_done = membership.stage is Stage.STABLE and not waiting_for
            return self._answer("done" if is_done else "changing", waiting_for)
        if membership.stage is not Stage.STABLE:
            detail = f"A change to the nodes {', '.join(goal)} is under way. Let it end first."
            raise Problem(409, "conflict", detail)
        try:
            return await self._begin([Member(node.name, node.peer) for node in wanted.nodes])
        except UnsafeChange as error:
            raise Problem(409, "unsafe_change", f"{error} Nothing was changed.") from None

    async def _begin(self, wanted: list[Member]) -> MembershipChange:
        replica = self._replica
        membership = replica.membership
        replica.changes.plan(wanted)
        joining = {m.name: m.peer for m in wanted if membership.id_of(m.name) is None}
        if absent := await self._absent(joining):
            return self._answer("waiting", absent)
        others = await self._tell_partitions(membership)
        is_unchanged = replica.membership is membership
        if others is None or not (
            is_unchanged
            and replica.changes.begin(self._now(), wanted, others, self._peers.members())
        ):
            return self._answer("waiting", _PARTITIONS)
        self._pump()
        return self._answer("changing", "")

    async def _absent(self, joining: dict[str, str]) -> str:
        """Which new nodes are not yet waiting to be added. Raises if one never could be."""
        if not joining:
            return ""
        own = self._own.identity
        introductions = Introductions(own, self._config, lambda: joining)
        await introductions.gather(_GREET_S)
        heard = introductions.heard
        for name in joining.keys() & heard.keys():
            if heard[name].layout not in (None, own.layout):
                raise UnsafeChange(f"Node {name} belongs to another cluster. Empty its folder.")
        absent = [n for n in joining if n not in heard or heard[n].layout is not None]
        if not absent:
            return ""
        places = ", ".join(f"{name} at {joining[name]}" for name in absent)
        return f"{places} to run on an empty folder{introductions.refusals()}"

    def _waiting_for(self, membership: Membership, others: list[Progress] | None) -> str:
        reports = [self._replica.changes.progress(), *(others or ())]
        if others is None or any(report.version != membership.version for report in reports):
            return _PARTITIONS
        return next((report.waiting_for for report in reports if report.waiting_for), "")

    def _answer(
        self, state: Literal["waiting", "changing", "done"], waiting_for: str
    ) -> MembershipChange:
        membership = self._replica.membership
        nodes = membership.names(membership.voters)
        return MembershipChange(self._cluster_id, state, nodes, waiting_for)

    @property
    def _cluster_id(self) -> str:
        layout = self._own.identity.layout
        return layout.id.hex() if layout else ""
