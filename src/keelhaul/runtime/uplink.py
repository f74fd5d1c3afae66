"""A process's connections to the nodes' copies of one partition, as their guest."""

import asyncio
import logging
import random
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from keelhaul.config.schema import Config
from keelhaul.consensus.limits import Limits
from keelhaul.eventloop.last_result import LastResult
from keelhaul.gateway.caller import Caller, Lead
from keelhaul.gateway.sending.draft_feed import DraftFeed
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.leader.drafts import Addressee, Drafts
from keelhaul.leader.protocol import Notice, Notices, Order, Orders
from keelhaul.membership.address_book import AddressBook, at_partition
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout, peer_security, read_greeting
from keelhaul.peers.calls import CallMessage, Calls, Interrupted
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Addresses, Mesh, Unwelcome
from keelhaul.peers.requests import Health
from keelhaul.runtime.executor_host import Channel
from keelhaul.runtime.guests import Guest, Members
from keelhaul.telemetry.alerts import Alert

_log = logging.getLogger(__name__)
_HEALTH_S, _SLOW_S = 5.0, 0.2
_LEAST_QUIET_NODES = Limits().least_quiet_nodes
# Live text does not wait for a copy on a node that has been silent for longer.
_SOUND_S = 1.5
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(CallMessage | Orders | Members | Lead | Drafts).decode


class Uplink:
    def __init__(
        self,
        guest: Guest,
        config: Callable[[], Config],
        executor: Channel | None,
        report: Callable[[], Awaitable[Any]],
        *,
        is_kept_here: bool = False,
    ) -> None:
        """`report` answers the only call that a node makes."""
        # The cluster's layout, as each node gave it.
        self.layouts: dict[str, ClusterLayout] = {}
        self.mesh = Mesh(self._addresses, lambda: _encode(self._guest), peer_security(config), self)
        # Whether this process must ask other nodes what its own cannot tell it.
        self.needs_others: Callable[[], bool] = bool
        # The newest that this process has heard from any partition.
        self.best_book: Callable[[], AddressBook] = AddressBook
        # The `trusted_addresses` of this process's first partition.
        self.trusted_by_first: Callable[[], set[tuple[str, int]]] = set
        # Set once this process has had a watcher, and once it keeps the partition.
        self.feed: DraftFeed | None = None
        self.to_own_guest: Callable[[Drafts], None] | None = None
        if executor is not None:
            executor.send_drafts = partial(self._send_drafts, executor)
            executor.attachment.is_on_standby = partial(self._is_leader_on_standby, executor)
        self.on_generations: Callable[[Generations], None] = lambda known: None
        # The nodes whose copies the leader does not hear.
        self.absent: set[str] = set()
        self._calls = Calls(lambda _: report())
        self._last_addresses = LastResult[object, dict[int, Addresses]](
            lambda _: self._find_addresses()
        )
        self._guest = guest
        self._machine = guest.profile.machine
        self._config = config
        self._executor = executor
        self._is_kept_here = is_kept_here
        # What each node in reach last said, this process's own included, and the newest ever heard.
        self._told: dict[str, Members] = {}
        self._newest = AddressBook()
        # The nodes that have followed the same leader as this process's own, on their present link.
        self._trusted: set[str] = set()
        # Each other node's latest invitation or its end.
        self._held: dict[str, list[Order]] = {}
        # The nodes that it may ask. It dials the rest of its file too, which may be newer.
        self._members: set[str] = set()
        # A node's place here is its number in the mesh.
        self._names: list[str] = []
        # What each other node in reach last said of the leader, and the last that its own named.
        self._leads: dict[str, Lead] = {}
        self._own_leader = ""
        # Whether its own node cannot name the leader, having no majority or a silent worker.
        self.is_adrift = False
        others, own = partial(self._links, is_own=False), partial(self._links, is_own=True)
        self.to_others = Caller(self._calls, others, self._link_to, "No node answers.")
        # For what a copy of the cluster must never tell the live nodes.
        self.to_trusted = Caller(self._calls, self._trusted_links, self._link_to, "None answers.")
        # A node answers its clients itself, so its workers ask only one another and its leader.
        absent = "One of this node's workers does not answer."
        self.to_own_node = Caller(self._calls, own, self._link_to, absent)

    @property
    def own(self) -> Members | None:
        """What this process's own node last said."""
        return self._told.get(self._machine)

    @property
    def book(self) -> AddressBook:
        """The newest that any copy of this partition has sent."""
        return self._newest

    @property
    def is_removed(self) -> bool:
        """Whether this process's own node says that it has been removed while it served."""
        own = self.own
        return own is not None and own.is_leaving and self._machine not in own.book.peers

    @property
    def is_large(self) -> bool:
        """Whether the cluster has enough nodes for idle links to cost much."""
        return len(self._newest.peers) >= _LEAST_QUIET_NODES

    def links(self) -> dict[str, Link]:
        """By node."""
        return {self._names[number]: link for number, link in self.mesh.outgoing.items()}

    def awake_links(self) -> dict[str, Link]:
        links = self.mesh.awake
        return {self._names[link.peer]: link for link in links if link.peer is not None}

    def uses(self, node: str, link: Link, within_s: float) -> bool:
        return (
            (self._executor is not None and self._executor.works_for(node, within_s))
            or self._calls.has_open_calls(link)
            or self.to_others.relies_on(node, within_s)
            or self.to_own_node.relies_on(node, within_s)
        )

    def trusted_addresses(self) -> set[tuple[str, int]]:
        """Where it has reached the nodes that have followed its own node's leader."""
        links = filter(None, map(self._link_to, self._trusted))
        return {link.address for link in links if link.address is not None}

    @property
    def reaches_majority(self) -> bool:
        """Whether it has links to enough nodes to elect a leader, its own node included."""
        members = self._newest.peers.keys()
        return 2 * len(members & {self._machine, *self._told}) > len(members)

    def alerts(self) -> list[Alert]:
        return [
            Alert(
                "peer_refuses_new_connections",
                "ticket",
                f"{self._machine} could not connect to {self._names[number]} again, as after a "
                f"restart: {cause}. Correct cluster.secret or the certificates, and reload both.",
                (self._machine, self._names[number]),
            )
            for number, cause in self.mesh.probe_refusals.items()
        ]

    async def health(self) -> msgspec.Raw:
        """A ready node's view if any is ready, since requests go to whichever node takes them.

        One more node is asked whenever an answer is slow or not ready. Asking all at once let a
        few load balancers' checks fill the nodes (journal/one-pool-on-separate-machines.md).
        """
        links = list(self._links(is_own=False).values())
        links.sort(key=lambda link: (not link.is_on_standby, random.random()))
        replies, view = set[asyncio.Future[msgspec.Raw]](), None
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(_HEALTH_S):
                    while links or replies:
                        if links and not (link := links.pop()).closed:
                            replies.add(self._calls.call(link, Health()))
                        if not replies:
                            continue
                        await asyncio.wait(replies, timeout=_SLOW_S, return_when="FIRST_COMPLETED")
                        for reply in [each for each in replies if each.done()]:
                            replies.remove(reply)
                            with suppress(Problem, Interrupted):
                                if msgspec.msgpack.decode(view := reply.result())[0] is None:
                                    return view
        finally:
            for each in replies:
                # A refusal that nobody looked at would be logged.
                if not each.cancel() and not each.cancelled():
                    each.exception()
        if view is None:
            raise unavailable("No node answers.")
        return view

    def hear(self, node: str, news: Members | Lead) -> None:
        if isinstance(news, Members):
            self._hear_members(node, news)
        elif node == self._machine:
            self._own_leader = news.leader or self._own_leader
            self.is_adrift = news.trouble is not None
            self.to_own_node.follow(news)
        else:
            self._leads[node] = news
        self._follow_others()

    def _follow_others(self) -> None:
        """Goes by what most nodes say, since a paused node's word stays as it was."""
        leads = [self._leads[name] for name in self._links(is_own=False) if name in self._leads]
        votes = Counter(lead for lead in leads if lead.term and lead.trouble is None)

        def rank(lead: Lead) -> tuple[int, bool, int]:
            return votes[lead], lead.trouble is None, lead.term

        self.to_others.follow(max(leads, key=rank, default=Lead()))

    def _hear_members(self, node: str, members: Members) -> None:
        self._told[node] = members
        if members.cycle_s and self._executor is not None:
            self._executor.hear_cycle(self._guest.partition, members.cycle_s)
        if node == self._machine or self._guest.profile.is_runner:
            self.on_generations(members.generations)
        # Nodes may know one member by different addresses, and this process's own node knows best.
        wins_ties = node == self._machine or self.own is None
        if members.book.version > self._newest.version or (
            wins_ties and members.book.version == self._newest.version
        ):
            self._newest = members.book
        if self._guest.profile.is_runner:
            self._keep_to_members()
        elif self.own is not None and self.own.term:
            self._trust_followers_of(self.own.term)
        self._note_absent()

    def _note_absent(self) -> None:
        self.absent = {name for told in self._told.values() for name in told.absent}
        # Thousands of links would each dial a dead node several times a second.
        away = self.absent - {self._machine} if self.is_large else set()
        self.mesh.note_away([number for number, name in enumerate(self._names) if name in away])

    def way_for_drafts(self) -> tuple[Addressee, int]:
        """No executor has a link to a runner, so a follower passes a runner's text on."""
        machine, worker = self._machine, self._guest.profile.worker
        if self._guest.profile.is_runner or self.is_removed:
            node = self.to_others.spare_node(hash((machine, worker)))
            return Addressee(machine, worker, node, needs_copy=True), self.to_others.term
        has_others = len(self._newest.peers) > 1
        return Addressee(machine, worker, machine, has_others), self.to_own_node.term

    def take_drafts(self, drafts: Drafts) -> None:
        if self.feed is not None:
            self.feed.receive(drafts)

    def _send_drafts(self, executor: Channel, drafts: Drafts) -> None:
        if drafts.to.needs_copy and drafts.to.machine == self._machine:
            drafts.is_for_copy = True
            # The leader is the other node that a process always has a link to.
            for node in executor.attachment.node or "", *self._told:
                link = None if node == self._machine else self._link_to(node)
                if link is not None and (link.is_on_standby or link.silent_s < _SOUND_S):
                    link.wake()
                    link.write(_encode(drafts))
                    return
        self._deliver_drafts(executor, drafts)

    def _deliver_drafts(self, executor: Channel, drafts: Drafts) -> None:
        drafts.is_for_copy = False
        if (drafts.to.machine, drafts.to.worker) == (self._machine, self._guest.profile.worker):
            self.take_drafts(drafts)
            return
        # Every process is connected to the leader, so that is a way if the named node is none.
        for node in drafts.to.node, executor.attachment.node or "":
            if node == self._machine and self.to_own_guest is not None:
                self.to_own_guest(drafts)
                return
            if (link := self._link_to(node)) is not None:
                link.write(_encode(drafts))
                return

    def identify(self, link: Link) -> int:
        hello = read_greeting(link.greeting)
        name, layout = hello.identity.name, hello.identity.layout
        if layout is None:
            raise Unwelcome("")
        (self._guest.layout or layout).require_same(layout)
        if self._config().cluster.id not in (None, layout.id.hex()):
            raise Unwelcome("it is not of the cluster that cluster.id names")
        if name not in self._names or hello.partition != self._guest.partition:
            raise Unwelcome(hello.describe())
        self.layouts[name] = layout
        return self._names.index(name)

    def connected(self, number: int, link: Link) -> None:
        def send(notices: list[Notice]) -> None:
            self.mesh.send([number], _encode(Notices(notices)))

        if self._executor is not None:
            self._executor.senders[self._names[number]] = send

    def received(self, link: Link, message: memoryview) -> None:
        assert link.peer is not None
        decoded = _decode(message)
        if isinstance(decoded, Members | Lead):
            self.hear(self._names[link.peer], decoded)
        elif isinstance(decoded, Drafts) and decoded.is_for_copy and self._executor is not None:
            self._deliver_drafts(self._executor, decoded)
        elif isinstance(decoded, Drafts):
            self.take_drafts(decoded)
        elif not isinstance(decoded, Orders):
            self._calls.received(link, decoded)
        else:
            self._take_orders(self._names[link.peer], decoded.orders)

    def disconnected(self, link: Link) -> None:
        assert link.peer is not None
        self._calls.disconnected(link)
        if (name := self._names[link.peer]) != self._machine:
            self._told.pop(name, None)
            self._leads.pop(name, None)
        else:
            self.is_adrift = True
            self.to_own_node.follow(Lead())
        self._trusted.discard(name)
        self._held.pop(name, None)
        self._follow_others()
        self._note_absent()
        if self._executor is not None:
            self._executor.disconnected(name)

    def _trust_followers_of(self, term: int) -> None:
        """A copy of a disk that is started elsewhere calls the live nodes, and must not serve them.

        A leader calls only the members' own addresses, so no copy ever follows the live one.
        """
        self._trusted |= {name for name, told in self._told.items() if told.term == term}
        for name in self._trusted & self._held.keys():
            self._take_orders(name, self._held.pop(name))

    def _take_orders(self, node: str, orders: list[Order]) -> None:
        if not (node in self._trusted or self._guest.profile.is_runner):
            self._held[node] = orders
        elif self._executor is not None:
            self._executor.receive(node, orders)

    def _keep_to_members(self) -> None:
        members, self._members = self._members, set(self._nodes())
        # A removed node's calls then go to another.
        self._hang_up_on(members - self._members)

    def _hang_up_on(self, names: set[str]) -> None:
        for name in names & self._told.keys():
            if (link := self.mesh.outgoing.get(self._names.index(name))) is not None:
                link.close()

    def _is_leader_on_standby(self, executor: Channel) -> bool:
        link = self._link_to(executor.attachment.node or "")
        return link is not None and link.is_on_standby

    def _link_to(self, node: str) -> Link | None:
        return self.mesh.outgoing.get(self._names.index(node)) if node in self._names else None

    def _links(self, *, is_own: bool) -> dict[str, Link]:
        if is_own:
            return {self._machine: own} if (own := self._link_to(self._machine)) else {}
        links = self.links()
        links.pop(self._machine, None)
        if self._guest.profile.is_runner:
            usable = self._told.keys() & self._members
            return {name: link for name, link in links.items() if name in usable}
        # A node whose disk has yet to open follows nobody, but needs the settings.
        return {name: link for name, link in links.items() if name in self._trusted} or links

    def _trusted_links(self) -> dict[str, Link]:
        """The first partition shows whom to trust, since this one's own copy may be silent."""
        trusted = {(host, port + self._guest.partition) for host, port in self.trusted_by_first()}
        links = self._links(is_own=False)
        return {name: link for name, link in links.items() if link.address in trusted}

    def _addresses(self) -> dict[int, Addresses]:
        """The mesh asks every round, and the answer changes only with one of these."""
        books, told = (self._newest, self.best_book()), (self.own, *self._told)
        needs = self._executor is not None, self.needs_others(), self._own_leader
        return self._last_addresses((self._config(), books, told, needs))

    def _find_addresses(self) -> dict[int, Addresses]:
        addresses, nodes = {}, self._nodes()
        if self._guest.profile.is_runner:
            # A reload or a lost link takes effect here.
            self._keep_to_members()
            nodes = self._listed() | nodes
        for name, peers in nodes.items():
            if name not in self._names:
                self._names.append(name)
            addresses[self._names.index(name)] = at_partition(peers, self._guest.partition)
        return addresses

    def _listed(self) -> dict[str, tuple[str, ...]]:
        return {node.name: (node.peer,) for node in self._config().nodes}

    def _nodes(self) -> dict[str, tuple[str, ...]]:
        """Whom to dial. No one node's word can cut this process off from the others."""
        config, newest, own, listed = self._config(), self._newest, self.own, self._listed()
        nodes: dict[str, tuple[str, ...]] = {}
        # A node needs the others only for its executors, and to pass requests on as it leaves.
        # But it always needs the leader.
        is_leaving = own is not None and own.is_leaving
        needs_others = self._executor is not None or is_leaving or self.needs_others()
        if self._guest.profile.is_runner or needs_others:
            # The file or another partition may know better. An added one has heard nothing yet.
            if 2 * len(newest.peers.keys() & self._told.keys()) <= len(newest.peers):
                nodes |= listed | newest.addresses(config)
                newest = max(newest, self.best_book(), key=lambda book: book.version)
            nodes |= newest.addresses(config)
        elif address := newest.addresses(config).get(self._own_leader):
            nodes[self._own_leader] = address
        nodes.pop(self._machine, None)
        if not self._guest.profile.is_runner and not self._is_kept_here:
            nodes[self._machine] = listed[self._machine]
        return nodes
