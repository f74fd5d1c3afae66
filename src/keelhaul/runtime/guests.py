"""A partition's guests: the processes that dial it without keeping a copy of it.

They are the executors of other nodes and of runners, and workers that pass on clients' requests.
"""

import itertools
from collections.abc import Callable, Iterable

import msgspec

from keelhaul.gateway.caller import Lead
from keelhaul.leader.drafts import Drafts
from keelhaul.leader.leader import Leader
from keelhaul.leader.protocol import Notices, Order, Orders, Profile
from keelhaul.membership.address_book import AddressBook
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout
from keelhaul.peers.link import DOUBTED_S, Link
from keelhaul.peers.mesh import Unwelcome

_encode = msgspec.msgpack.Encoder().encode


class Guest(msgspec.Struct, frozen=True):
    """A guest's greeting."""

    profile: Profile
    partition: int
    has_executor: bool
    # This is None from a runner that no node has greeted yet.
    layout: ClusterLayout | None
    # A process gives its report through only one of the partitions.
    reports: bool = False


class Members(msgspec.Struct, array_like=True, tag=33):
    """A node's view of the cluster. After a change of membership, a guest's file is out of date."""

    book: AddressBook
    # The rest are about that node.
    is_leaving: bool
    # The term of the leader that it follows or is, or 0.
    term: int = 0
    generations: Generations = Generations((1,), 1)
    token: bytes = b""
    # From a leader: how often it commits under the present load.
    cycle_s: float = 0.0
    # From a leader too: the nodes whose copies it has not heard for some time.
    absent: list[str] = []


def read_guest(greeting: bytes) -> Guest | None:
    try:
        return msgspec.msgpack.decode(greeting, type=Guest)
    except msgspec.DecodeError:
        return None


class Guests:
    """Each guest gets a negative number, which is never used again."""

    def __init__(
        self,
        layout: ClusterLayout,
        partition: int,
        leader: Leader,
        now: Callable[[], float],
        pump: Callable[[], None],
    ) -> None:
        self.links: dict[Link, Guest] = {}
        # This process is no guest of its own partition, but is one of the other nodes'.
        self.tell_own_process: Callable[[Members | Lead], None] = lambda news: None
        self.take_own_drafts: Callable[[Drafts], None] = lambda drafts: None
        self.keep_copies: Callable[[Drafts], None] = lambda drafts: None
        # Whether messages of that link wait for this process.
        self.is_unread: Callable[[Link], bool] = lambda link: False
        self._layout = layout
        self._partition = partition
        self._leader = leader
        self._now = now
        self._pump = pump
        self._numbers = itertools.count(-1, -1)
        self._by_number: dict[int, Link] = {}
        self._by_process: dict[tuple[str, int], Link] = {}
        # The latest of each kind.
        self._news: dict[type, Members | Lead] = {}
        leader.executors.is_excused = self._is_excused

    def identify(self, guest: Guest) -> int:
        self._layout.require_same(guest.layout or self._layout)
        if guest.partition != self._partition:
            raise Unwelcome(f"it is looking for partition {guest.partition}")
        return next(self._numbers)

    def connected(self, number: int, link: Link) -> None:
        self.links[link] = guest = msgspec.msgpack.decode(link.greeting, type=Guest)
        self._by_number[number] = link
        self._by_process[guest.profile.machine, guest.profile.worker] = link
        for news in self._news.values():
            link.write(_encode(news))
        if guest.has_executor:
            self._leader.executors.connected(number)
            self._pump()

    def received(self, number: int, notices: Notices) -> None:
        self._leader.receive(self._now(), number, notices.notices)
        self._pump()

    def disconnected(self, number: int) -> None:
        profile = self.links.pop(link := self._by_number.pop(number)).profile
        if self._by_process.get(process := (profile.machine, profile.worker)) is link:
            del self._by_process[process]
        if not (link.is_on_standby or link.was_hung_up_on):
            # Its whole machine may be lost, which a link on standby would not show for a while.
            for machine, other in self.machines():
                if machine == profile.machine:
                    other.wake(DOUBTED_S)
        self._leader.executors.disconnected(number)
        self._pump()

    def listen(self, waking_s: float, links: Iterable[Link]) -> None:
        """Call often with the awake links, to tell a slow link from a silent executor."""
        for link in links:
            if (guest := self.links.get(link)) and guest.has_executor and link.peer is not None:
                self._leader.executors.hear_link(
                    waking_s - link.silent_s,
                    link.peer,
                    is_runner=guest.profile.is_runner,
                    is_arriving=link.is_in_mid_message or self.is_unread(link),
                )

    def send(self, number: int, orders: list[Order]) -> None:
        if (link := self._by_number.get(number)) is not None:
            link.write(_encode(Orders(orders)))

    def pass_drafts(self, drafts: Drafts) -> None:
        if (link := self._by_process.get((drafts.to.machine, drafts.to.worker))) is not None:
            link.write(_encode(drafts))
        else:
            self.take_own_drafts(drafts)

    def tell(self, news: Members | Lead) -> None:
        if news != self._news.get(type(news)):
            self._news[type(news)] = news
            self.tell_own_process(news)
            for link in self.links:
                link.write(_encode(news))

    def reporters(self, machine: str | None) -> list[Link]:
        """Those of one machine, or of all."""
        return [
            link
            for link, guest in self.links.items()
            if guest.reports and machine in (None, guest.profile.machine)
        ]

    def machines(self) -> list[tuple[str, Link]]:
        return [(guest.profile.machine, link) for link, guest in self.links.items()]

    def machines_heard(self, within_s: float) -> set[str]:
        """A machine whose links are all on standby counts as heard."""
        awake = [(name, link) for name, link in self.machines() if not link.is_on_standby]
        heard = {name for name, link in awake if link.silent_s < within_s}
        return heard | ({name for name, _ in self._by_process} - {name for name, _ in awake})

    def runners(self) -> list[str]:
        """Only the first partition lists them, since no first worker's link to it stands by."""
        if self._partition != 0:
            return []
        guests = (guest for link, guest in self.links.items() if not link.is_on_standby)
        profiles = (guest.profile for guest in guests if guest.has_executor)
        return sorted({profile.machine for profile in profiles if profile.is_runner})

    def _is_excused(self, number: int) -> bool:
        link = self._by_number.get(number)
        return link is not None and (link.is_on_standby or self.is_unread(link))
