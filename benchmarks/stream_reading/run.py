"""CPU for each request to a model server, at one worker's share of the full load. Linux only.

python benchmarks/stream_reading/run.py --tokens-per-chunk 16 src ../another-checkout/src
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import random
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import time

import uvloop
from paced_server import WORDS, serve

SERVERS = 50
# Long enough for the streams to build up, and for the client to learn each server's pace.
WARM_UP_S = 10
# A busy worker's loop sleeps for this long between turns.
NAP_S = 0.0012


def draw_tokens(draws):
    """Long-tailed, with a mean of about 300."""
    return 16 * min(max(round(draws.lognormvariate(2.7, 0.7)), 1), 48)


async def cpu_share(seconds):
    before = time.process_time()
    await asyncio.sleep(seconds)
    return (time.process_time() - before) / seconds


async def measure(source, urls, options):
    sys.path.insert(0, source)
    from keelhaul.backends.client import ModelClient
    from keelhaul.config.schema import Model
    from keelhaul.jobs.request import JobRequest, StepRequest
    from keelhaul.routing.interface import Attempt, Task

    lags, wrong, every_word = [], [], "".join(WORDS)

    def finished(attempt, completion):
        text = every_word[-5 * attempt.max_tokens // 2 :]
        if not completion.text.startswith(text):
            wrong.append(completion.text)
        lags.append(time.monotonic() - float(completion.text[len(text) :]))

    client = ModelClient(finished, lambda *failure: wrong.append(failure))
    model = Model(name="small", servers=tuple(urls))
    request = JobRequest("question " * (options.input_chars // 9), (StepRequest("Answer."),))
    task, draws, loop = Task("job", request, 0.0), random.Random(1), asyncio.get_running_loop()
    next_at = loop.time() + 2

    def turn():
        nonlocal next_at
        time.sleep(NAP_S)
        while next_at <= loop.time():
            client.send(Attempt(task, "small", draws.choice(urls), 2 * draw_tokens(draws)), model)
            next_at += draws.expovariate(options.rate)
        loop.call_soon(turn)

    turn()
    idle = await cpu_share(2)
    await asyncio.sleep(WARM_UP_S)
    lags.clear()
    busy = await cpu_share(options.seconds)
    if wrong:
        raise SystemExit(f"{source} gave {len(wrong)} wrong outcomes, such as {wrong[0]}")
    rate, cuts = len(lags) / options.seconds, statistics.quantiles(lags, n=100)
    print(
        f"{source:24} {(busy - idle) / rate * 1e6:5.0f} us a request beside an idle "
        f"{idle:.1%} of a core, {rate:.0f} a second, "
        f"end seen after p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms",
        flush=True,
    )
    os._exit(0)  # a thousand streams are still open


def run_alone(*arguments):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    uvloop.run(measure(*arguments))


def run_server(*arguments):
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {max(os.sched_getaffinity(0))})
    with contextlib.suppress(ConnectionError, ssl.SSLEOFError):  # the reader leaves in mid-stream
        serve(*arguments)


def trusted_context(folder):
    certificate, key = f"{folder}/certificate.pem", f"{folder}/key.pem"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=paced"
    details = ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run([*command.split(), *details], check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = certificate
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    return context


def start(source, options, tls):
    fork = multiprocessing.get_context("fork")
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(SERVERS)]
    urls = [f"{options.scheme}://127.0.0.1:{s.getsockname()[1]}/v1" for s in listeners]
    server = fork.Process(target=run_server, args=(listeners, options.tokens_per_chunk, tls))
    reader = fork.Process(target=run_alone, args=(source, urls, options))
    server.start()
    reader.start()
    return reader, server


def main(folder):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", help="folders that hold the keelhaul package")
    parser.add_argument("--tokens-per-chunk", type=int, default=16, choices=[1, 2, 4, 8, 16])
    parser.add_argument("--input-chars", type=int, default=4000)
    parser.add_argument("--rate", type=float, default=230, help="requests a second")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scheme", default="http", choices=["http", "https"])
    parser.add_argument(
        "--together", action="store_true", help="run the sources at once, so that they share noise"
    )
    options = parser.parse_args()
    tls = trusted_context(folder) if options.scheme == "https" else None
    groups = [options.sources] if options.together else [[each] for each in options.sources]
    for group in groups * options.rounds:
        for reader, server in [start(source, options, tls) for source in group]:
            reader.join()
            server.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(scratch)
