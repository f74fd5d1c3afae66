"""CPU for each step of reading model streams, at one node's share of the full load. Linux only.

python benchmarks/stream_reading/run.py --tokens-per-chunk 16 shipped aiohttp
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import socket
import statistics
import time

import uvloop
from paced_server import TOKENS, WORD, serve
from readers import READERS

from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Attempt, Task

SERVERS = 50
SERVER_PROCESSES = 2
WARM_UP_S = 8  # two streams long, so that the client has learned each pace


async def measure(name, urls, rate, seconds):
    lags, wrong, text = [], [], WORD * TOKENS

    def finished(_, completion):
        if not completion.text.startswith(text):
            wrong.append(completion.text)
        lags.append(time.monotonic() - float(completion.text[len(text) :]))

    reader = READERS[name](finished, lambda *failure: wrong.append(failure))
    model = Model(name="small", servers=tuple(urls))
    task = Task("job", JobRequest("question " * 200, (StepRequest("Answer."),)), 0.0)
    draws, loop = random.Random(1), asyncio.get_running_loop()

    def arrive(moment):
        while moment <= loop.time():
            reader.send(Attempt(task, "small", draws.choice(urls), 8192), model)
            moment += draws.expovariate(rate)
        loop.call_later(max(moment - loop.time(), 0.001), arrive, moment)

    arrive(loop.time())
    await asyncio.sleep(WARM_UP_S)
    lags.clear()
    before = time.process_time()
    await asyncio.sleep(seconds)
    cpu_us = (time.process_time() - before) / len(lags) * 1e6
    if wrong:
        raise SystemExit(f"{name} gave {len(wrong)} wrong outcomes, such as {wrong[0]}")
    cuts = statistics.quantiles(lags, n=100)
    print(
        f"{name:18} {cpu_us:7.0f} us a step  {len(lags) / seconds:5.0f} steps/s  "
        f"end seen after p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms",
        flush=True,
    )
    os._exit(0)  # hundreds of streams are still open


def run_alone(*arguments):
    uvloop.run(measure(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("readers", nargs="*", default=list(READERS))
    parser.add_argument("--tokens-per-chunk", type=int, default=16, choices=[1, 2, 4, 8, 16])
    parser.add_argument("--rate", type=float, default=208, help="steps a second")
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(SERVERS)]
    urls = [f"http://127.0.0.1:{listener.getsockname()[1]}/v1" for listener in listeners]
    fork = multiprocessing.get_context("fork")
    for index in range(SERVER_PROCESSES):
        share = (listeners[index::SERVER_PROCESSES], options.tokens_per_chunk)
        fork.Process(target=serve, args=share, daemon=True).start()
    for name in options.readers * options.rounds:
        reader = fork.Process(target=run_alone, args=(name, urls, options.rate, options.seconds))
        reader.start()
        reader.join()


if __name__ == "__main__":
    main()
