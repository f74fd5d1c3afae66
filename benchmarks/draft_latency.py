"""How long a token takes from a model server to a client that streams it, at any node.

python benchmarks/draft_latency.py --streams 5000 --chunks-per-s 4 [--through chat]
Servers and clients have several processes each, and their own lateness is printed too.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import re
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil
import uvloop

from keelhaul.eventloop.garbage import collect_garbage
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.ports import free_ports

HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
EVENT = b'data: {"choices":[{"delta":{"content":"<%.4f>"},"finish_reason":%b}]}\n\n'
STAMP = re.compile(rb"<([0-9.]+)>")
# Time for the watcher to connect, as it has while a real server reads the prompt.
PREFILL_S = 1.0
SERVERS = 60
REQUESTS = {
    "events": ("/v1/jobs", {"input": "Why?", "steps": [{}], "deadline_s": 600}),
    "chat": (
        "/v1/chat/completions",
        {"model": "auto", "messages": [{"role": "user", "content": "Why?"}], "stream": True},
    ),
    "responses": ("/v1/responses", {"model": "auto", "input": "Why?", "stream": True}),
}


def framed(data):
    return b"%x\r\n%b\r\n" % (len(data), data)


def serve(ports, options):
    """Each chunk holds the time at which it was sent."""

    class Answer(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport, self.left = transport, None

        def data_received(self, data):
            if data.startswith(b"GET"):
                self.transport.write(HEAD + framed(b""))
                self.transport.close()
            elif self.left is None:
                self.left = int(options.stream_s * options.chunks_per_s)
                self.transport.write(HEAD)
                asyncio.get_running_loop().call_later(PREFILL_S, self.send)

        def send(self):
            self.left -= 1
            if self.transport.is_closing():
                return
            if self.left:
                self.transport.write(framed(EVENT % (time.monotonic(), b"null")))
                asyncio.get_running_loop().call_later(1 / options.chunks_per_s, self.send)
            else:
                ending = EVENT % (time.monotonic(), b'"stop"') + b"data: [DONE]\n\n"
                self.transport.write(framed(ending) + framed(b""))
                self.transport.close()

    async def run():
        for port in ports:
            await asyncio.get_running_loop().create_server(Answer, "127.0.0.1", port, backlog=4096)
        await collect_garbage()

    uvloop.run(run())


class Stream(asyncio.Protocol):
    """Notes how old each stamp is when it first comes. A job's own events repeat them."""

    def __init__(self):
        self.head, self.delays, self.newest = b"", [], 0.0
        self.ended = asyncio.get_running_loop().create_future()

    def data_received(self, data):
        now, self.head = time.monotonic(), self.head or data
        for stamp in map(float, STAMP.findall(data)):
            if stamp > self.newest:
                self.newest = stamp
                self.delays.append(now - stamp)

    def connection_lost(self, error):
        self.ended.set_result(None)


async def ask(ports, path, body=None):
    loop = asyncio.get_running_loop()
    transport, stream = await loop.create_connection(Stream, "127.0.0.1", random.choice(ports))
    method, data = ("POST", json.dumps(body)) if body else ("GET", "")
    head = f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
    transport.write(f"{head}Content-Length: {len(data)}\r\n\r\n{data}".encode())
    await stream.ended
    return stream


async def watch(ports, options):
    """The delays of one job's chunks, and whether it began while all the streams were open."""
    start_s = random.uniform(0, 2 * options.stream_s)
    await asyncio.sleep(start_s)
    stream = await ask(ports, *REQUESTS[options.through])
    if location := re.search(rb"Location: (\S+)", stream.head):
        stream = await ask(ports, f"{location[1].decode()}/events?drafts=true")
    return stream.delays, start_s > options.stream_s - PREFILL_S


async def watch_all(ports, options):
    """Twice as many jobs start within two streams' time, so `streams` are open in the middle."""
    collecting, lateness = asyncio.create_task(collect_garbage()), []
    count = 2 * options.streams // options.processes
    watching = asyncio.gather(*[watch(ports, options) for _ in range(count)])
    while not watching.done():
        due_at = time.monotonic() + 0.02
        await asyncio.sleep(0.02)
        lateness.append(time.monotonic() - due_at)
    collecting.cancel()
    return watching.result(), lateness


def run_clients(*arguments):
    random.seed()
    return uvloop.run(watch_all(*arguments))


def report(results, cpu_s):
    jobs = [job for watched, _ in results for job in watched]
    streamed = [(delays, is_at_peak) for delays, is_at_peak in jobs if delays]
    spans = {
        "first tokens with all streams open": [d[0] for d, is_at_peak in streamed if is_at_peak],
        "later tokens": [delay for delays, _ in streamed for delay in delays[1:]],
        "timers of the clients": [late for _, lateness in results for late in lateness],
    }
    for name, delays in spans.items():
        cuts = statistics.quantiles(delays, n=100)
        print(f"{len(delays)} {name}: p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms")
    chunks = sum(len(delays) for delays, _ in streamed)
    print(f"{len(streamed)} of {len(jobs)} jobs streamed")
    print(f"{cpu_s / chunks * 1e6:.0f} us of the nodes' CPU a chunk, all their work included")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=1000)
    parser.add_argument("--chunks-per-s", type=float, default=4)
    parser.add_argument("--stream-s", type=float, default=20)
    parser.add_argument("--through", choices=REQUESTS, default="events")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--processes", type=int, default=4, help="of servers, and of clients")
    return parser.parse_args()


def main(folder):
    options = parse_options()
    ports = free_ports(SERVERS + 17 * options.nodes)
    server_ports, api_ports = ports[:SERVERS], ports[SERVERS::17]
    urls = [f"http://127.0.0.1:{port}/v1" for port in server_ports]
    (folder / "keelhaul.toml").write_text(
        "".join(
            f'[[nodes]]\nname = "n{port}"\napi = "127.0.0.1:{port}"\n'
            f'peer = "127.0.0.1:{port + 1}"\n'
            for port in api_ports
        )
        + f'[[models]]\nname = "m"\nslots = {2 * options.streams // SERVERS + 1}\n'
        + f'quality = "none"\nside_requests = false\nservers = {json.dumps(urls)}\n'
    )
    for share in range(options.processes):
        arguments = server_ports[share :: options.processes], options
        multiprocessing.Process(target=serve, args=arguments, daemon=True).start()
    with LocalCluster(folder / "keelhaul.toml", folder / "data") as cluster:
        cluster.start()
        cluster.wait_ready()
        firsts = [psutil.Process(child.pid) for child in cluster.children.values()]
        nodes = [each for first in firsts for each in (first, *first.children())]
        before_s = sum(sum(node.cpu_times()[:2]) for node in nodes)
        with ProcessPoolExecutor(options.processes) as clients:
            runs = [
                clients.submit(run_clients, api_ports, options) for _ in range(options.processes)
            ]
            results = [run.result() for run in runs]
        report(results, sum(sum(node.cpu_times()[:2]) for node in nodes) - before_s)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
