"""One FIFO connection for each ordered pair of nodes. It can be slow, stall or break."""

import msgspec

from keelhaul.consensus.messages import Message

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode

_REDIAL_S = 0.1


class Link:
    __slots__ = ("cuts", "delay_s", "free_at", "held", "sender", "stalls", "target")

    def __init__(self, sender, target):
        self.sender, self.target = sender, target
        # How many faults now drop, or hold back, what is sent.
        self.cuts = self.stalls = 0
        self.delay_s = 0.0
        self.held = []
        self.free_at = 0.0


class Network:
    def __init__(self, cluster, latency_s, *, encodes):
        self._cluster = cluster
        self._timeline = cluster.timeline
        self._random = cluster.random.random
        self._latency_s = latency_s
        # Encoding is slow, so most schedules pass the (immutable) messages as they are.
        self._encodes = encodes
        self.links = []
        for _ in cluster.machines:
            self.extend()

    def extend(self):
        """Connect one more machine."""
        new = len(self.links)
        for sender, links in enumerate(self.links):
            links.append(Link(sender, new))
        self.links.append([Link(new, target) for target in range(new + 1)])

    def send(self, sender, targets, message):
        if self._encodes:
            message = _decode(_encode(message))
        nodes, arguments = self._cluster.machines, (sender, message)
        for target in targets:
            if (process := nodes[target].process) is not None:
                self.carry(sender, target, process.receive, arguments)

    def carry(self, sender, target, action, arguments):
        """Run `action` when what is sent now would arrive, if it would."""
        link = self.links[sender][target]
        if link.cuts:
            return
        if link.stalls:
            link.held.append((action, arguments))
            return
        arrival = self._timeline.now + (self._latency_s + link.delay_s) * (0.2 + self._random())
        if arrival < link.free_at:
            arrival = link.free_at
        link.free_at = arrival
        self._timeline.at(arrival, action, *arguments)

    def cut(self, link, *, noticed):
        link.cuts += 1
        link.held.clear()
        if noticed:
            self.notify(link)

    def mend(self, link):
        """The old connection is given up, though what it already carried may yet arrive."""
        link.cuts -= 1
        link.free_at = 0.0
        self.notify(link)

    def stall(self, link):
        link.stalls += 1

    def release(self, link):
        link.stalls -= 1
        if not link.stalls:
            held, link.held = link.held, []
            for action, arguments in held:
                self.carry(link.sender, link.target, action, arguments)

    def reset(self, link):
        self.cut(link, noticed=True)
        self._timeline.after(_REDIAL_S * self._random(), self.mend, link)

    def notify(self, link):
        """Both ends learn, after a moment, that the connection broke."""
        for node, peer in ((link.sender, link.target), (link.target, link.sender)):
            if (process := self._cluster.machines[node].process) is not None:
                self._timeline.after(self._latency_s * self._random(), process.disconnect, peer)
