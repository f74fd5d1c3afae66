"""One FIFO connection for each ordered pair of nodes. It can be late or narrow, stall or break."""

import math
from collections import Counter, deque

import msgspec

from keelhaul.consensus.messages import Message

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode

_REDIAL_S = 0.1
# For whatever is not a replica's message.
_OTHER_BYTES = 200


class Link:
    def __init__(self, sender, target):
        self.sender, self.target = sender, target
        # How many faults now drop, or hold back, what is sent.
        self.cuts = self.stalls = 0
        # The first varies from message to message, and the second does not.
        self.delay_s = self.lag_s = 0.0
        self.held = []
        self.free_at = 0.0
        self.bytes_per_s = math.inf
        # What waits for a narrow link. The first is on its way, and has been since that time.
        self.queue = deque()
        self.sending_since = math.inf


class Network:
    def __init__(self, cluster, latency_s, *, encodes):
        self._cluster = cluster
        self._timeline = cluster.timeline
        self._random = cluster.random.random
        self._latency_s = latency_s
        # Encoding is slow, so most schedules pass the (immutable) messages as they are.
        self._encodes = encodes
        # By node: what it has sent over narrow links since it last ticked.
        self._sent_bytes = Counter()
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
                is_narrow = self.links[sender][target].bytes_per_s < math.inf
                size = len(_encode(message)) if is_narrow else 0
                self.carry(sender, target, process.receive, arguments, size)

    def carry(self, sender, target, action, arguments, size=_OTHER_BYTES):
        """Run `action` when what is sent now would arrive, if it would."""
        link = self.links[sender][target]
        if link.bytes_per_s == math.inf:
            self._deliver(link, action, arguments)
        elif not link.cuts:
            self._sent_bytes[sender] += size
            link.queue.append((action, arguments, size))
            if len(link.queue) == 1:
                self._send_next(link)

    def arriving(self, target, since):
        """The nodes from which one message has been coming in, bit by bit, since that time."""
        links = (links[target] for links in self.links)
        return [link.sender for link in links if link.sending_since <= since and not link.stalls]

    def take_traffic(self, node, tick_s):
        """As the mesh counts it in one tick, though only on narrow links."""
        arriving = [links[node].bytes_per_s for links in self.links if links[node].queue]
        return max(self._sent_bytes.pop(node, 0), int(sum(arriving) * tick_s))

    def widen(self, link):
        link.bytes_per_s, link.sending_since = math.inf, math.inf
        while link.queue:
            self._deliver(link, *link.queue.popleft()[:2])

    def _send_next(self, link):
        link.sending_since = self._timeline.now if link.queue else math.inf
        if link.queue:
            first = link.queue[0]
            self._timeline.after(first[2] / link.bytes_per_s, self._sent, link, first)

    def _sent(self, link, first):
        if link.queue and link.queue[0] is first:
            self._deliver(link, *link.queue.popleft()[:2])
            self._send_next(link)

    def _deliver(self, link, action, arguments):
        if link.cuts:
            return
        if link.stalls:
            link.held.append((action, arguments))
            return
        arrival = self._timeline.now + (self._latency_s + link.delay_s) * (0.2 + self._random())
        arrival += link.lag_s
        if arrival < link.free_at:
            arrival = link.free_at
        link.free_at = arrival
        self._timeline.at(arrival, action, *arguments)

    def cut(self, link, *, noticed):
        link.cuts += 1
        link.held.clear()
        link.queue.clear()
        link.sending_since = math.inf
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
                self._deliver(link, action, arguments)

    def reset(self, link):
        self.cut(link, noticed=True)
        self._timeline.after(_REDIAL_S * self._random(), self.mend, link)

    def notify(self, link):
        """Both ends learn, after a moment, that the connection broke."""
        for node, peer in ((link.sender, link.target), (link.target, link.sender)):
            if (process := self._cluster.machines[node].process) is not None:
                self._timeline.after(self._latency_s * self._random(), process.disconnect, peer)
