"""TCP proxies between nodes, and from nodes to model servers, to cut or slow one way at a time.

Each node gets its own copy of the config, in which the other nodes' addresses are proxies. All
nodes must know a server by the same URL, so that proxy tells them apart by their API key.
"""

import asyncio
import contextlib
import re
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import permutations
from urllib.parse import urlsplit

from msgspec.structs import replace

from keelhaul.config.schema import Config, split_address
from keelhaul.local.layout import PORTS_PER_PEER
from keelhaul.local.ports import free_ports
from keelhaul.sim.servers.connection import HELD_SINCE

# From a node, to a node or to SERVERS.
Link = tuple[str, str]
SERVERS = "(servers)"

# Stands for a node as the source of a link. No node can have this name.
OPERATOR = "the operator"
_HOST = "127.0.0.1"
# Seconds of delay that a lagging link gains for each second of traffic.
_LAG_GROWTH = 3.0
_POLL_S = 0.02
_KEY = re.compile(rb"Bearer (\S+)")


class Network:
    def __init__(self, config: Config) -> None:
        self._config = config
        self._peers: dict[Link, str] = {}
        self.server_proxies: dict[str, str] = {}
        self._open: dict[Link, asyncio.Event] = defaultdict(_set_event)
        self._connections: dict[Link, set[asyncio.WriteTransport]] = defaultdict(set)
        self._serves_operator = False
        self._listeners: list[asyncio.Server] = []
        # A cap for each connection on these links.
        self.bytes_per_s: dict[Link, float] = {}
        # By link: when it began to lag, and the most that it lags.
        self._lags: dict[Link, tuple[float, float]] = {}

    async def intercept_peers(self) -> None:
        nodes, workers = self._config.nodes, self._config.cluster.workers or 1
        # Within one node's config, the peers' ranges of ports may not overlap.
        stride = max(PORTS_PER_PEER, len(nodes) * workers)
        ports = free_ports(len(nodes) * stride + PORTS_PER_PEER)
        for (column, source), (row, target) in permutations(enumerate(nodes), 2):
            host, real_port = split_address(target.peer)
            link = source.name, target.name
            port = ports[row * stride + column * workers]
            self._peers[link] = f"{_HOST}:{port}"
            for worker in range(workers):
                await self._listen(port + worker, (host, real_port + worker), link)
        for node in nodes:
            (host, real_port), ports = split_address(node.peer), free_ports(PORTS_PER_PEER)
            self._peers[OPERATOR, node.name] = f"{_HOST}:{ports[0]}"
            for worker in range(workers):
                await self._listen(ports[worker], (host, real_port + worker), (OPERATOR, node.name))

    @contextmanager
    def open_to_operator(self) -> Iterator[None]:
        """The addresses of the operator's file work only in here.

        A change of nodes records them, and through one that worked, a node could get round a cut.
        """
        self._serves_operator = True
        try:
            yield
        finally:
            self._serves_operator = False
            self.mend([link for link in self._peers if link[0] == OPERATOR], reset=True)

    async def intercept_servers(self) -> None:
        urls = [url for model in self._config.models for url in model.servers]
        for url, port in zip(urls, free_ports(len(urls)), strict=True):
            parts = urlsplit(url)
            self.server_proxies[url] = parts._replace(netloc=f"{_HOST}:{port}").geturl()
            await self._listen(port, split_address(parts.netloc), None)

    def config_for(self, name: str) -> Config:
        config = self._config
        nodes = (replace(n, peer=self._peers.get((name, n.name), n.peer)) for n in config.nodes)
        if self.server_proxies:
            models = (
                replace(m, api_key=name, servers=tuple(self.server_proxies[u] for u in m.servers))
                for m in config.models
            )
            config = replace(config, models=tuple(models))
        return replace(config, nodes=tuple(nodes))

    def cut(self, links: Iterable[Link]) -> None:
        """Hold back everything on these links, without a word to either end."""
        for link in links:
            self._open[link].clear()

    def lag(self, links: Iterable[Link], most_s: float) -> None:
        """As behind a queue that builds up: bytes come ever later, and yet never stop coming."""
        self._lags.update(dict.fromkeys(links, (time.monotonic(), most_s)))

    def mend(self, links: Iterable[Link], *, reset: bool) -> None:
        """What was held back now arrives late, or is lost with its connection."""
        for link in links:
            if reset:
                for transport in list(self._connections[link]):
                    transport.abort()
            self._open[link].set()
            self._lags.pop(link, None)

    def close(self) -> None:
        for listener in self._listeners:
            listener.close()
        self.mend(list(self._connections), reset=True)

    async def _listen(self, port: int, target: tuple[str, int], link: Link | None) -> None:
        serve = partial(self._serve, target, link)
        self._listeners.append(await asyncio.start_server(serve, _HOST, port, backlog=1024))

    async def _serve(
        self,
        target: tuple[str, int],
        link: Link | None,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        head = b""
        ends = [writer.transport]
        try:
            if link is None:
                head = await reader.readuntil(b"\r\n\r\n")
                key = _KEY.search(head)
                link = key[1].decode() if key else "", SERVERS
            if link[0] == OPERATOR and not self._serves_operator:
                return
            self._connections[link].add(writer.transport)
            head = await self._hold(link, head)
            far_reader, far_writer = await asyncio.open_connection(*target)
            ends.append(far_writer.transport)
            self._connections[link].add(far_writer.transport)
            if not writer.is_closing():
                far_writer.write(head)
                await asyncio.gather(
                    self._pump(link, reader, far_writer), self._pump(link, far_reader, writer)
                )
        except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            pass
        finally:
            for transport in ends:
                transport.close()
            if link:
                self._connections[link].difference_update(ends)

    async def _pump(
        self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        filling = asyncio.create_task(self._fill(link, reader, queue))
        try:
            while data := await self._hold(link, await self._next_due(link, queue)):
                if writer.is_closing():
                    break
                writer.write(data)
                await writer.drain()
                if link in self.bytes_per_s:
                    await asyncio.sleep(len(data) / self.bytes_per_s[link])
        except OSError:
            await self._open[link].wait()
        finally:
            filling.cancel()
        writer.close()

    async def _fill(
        self, link: Link, reader: asyncio.StreamReader, queue: asyncio.Queue[tuple[float, bytes]]
    ) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                queue.put_nowait((time.monotonic(), data))
                # Only a lagging link takes more than it delivers.
                while queue.qsize() > 1 and link not in self._lags:
                    await asyncio.sleep(0.001 if self._open[link].is_set() else _POLL_S)
        queue.put_nowait((time.monotonic(), b""))

    async def _next_due(self, link: Link, queue: asyncio.Queue[tuple[float, bytes]]) -> bytes:
        sent_at, data = await queue.get()
        while lag := self._lags.get(link):
            since, most_s = lag
            if time.monotonic() >= sent_at + min(_LAG_GROWTH * (sent_at - since), most_s):
                break
            await asyncio.sleep(_POLL_S)
        return data

    async def _hold(self, link: Link, data: bytes) -> bytes:
        """Waits while the link is cut. A held request says so, or it would pass for a new one."""
        if link[1] == SERVERS and not self._open[link].is_set() and data.startswith(b"POST "):
            data = data.replace(b"\r\n", b"\r\n%b: %f\r\n" % (HELD_SINCE, time.time()), 1)
        await self._open[link].wait()
        return data


def _set_event() -> asyncio.Event:
    event = asyncio.Event()
    event.set()
    return event
