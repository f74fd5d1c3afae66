"""Asks sums of three real models through one node, and counts the wrong answers.

    python benchmarks/routing/real_models.py SMALL.gguf MEDIUM.gguf LARGE.gguf

It needs `llama-server` on the PATH, compiled for the machine, and takes 15 minutes.
`--keelhaul` runs another release's command on the same jobs.
"""

import argparse
import contextlib
import json
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

# Each model's servers. One has two slots and one thread, since threads stall on a shared machine.
MODELS = {"small": 1, "medium": 2, "large": 1}
# The largest operands.
SUMS = {"easy": (25, 9), "hard": (99, 19)}
DEADLINE_S = 20


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def call(url, body=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode())
    request.add_header("Content-Type", "application/json")
    with urllib.request.urlopen(request, timeout=300) as reply:
        return json.loads(reply.read() or "{}")


def start(stack, command, ready_url):
    env, quiet = os.environ | {"KEELHAUL_THROWAWAY": "1"}, subprocess.DEVNULL
    process = subprocess.Popen(command, stdout=quiet, stderr=quiet, env=env)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    while process.poll() is None:
        with contextlib.suppress(OSError):
            return call(ready_url)
        time.sleep(0.5)
    raise SystemExit(f"{command[0]} did not start.")


def start_pool(stack, options):
    api, folder = free_port(), Path(stack.enter_context(tempfile.TemporaryDirectory()))
    config = f'[[nodes]]\nname = "a"\napi = "127.0.0.1:{api}"\npeer = "127.0.0.1:{free_port()}"\n'
    for (name, servers), file in zip(MODELS.items(), options.files, strict=True):
        urls = [f"http://127.0.0.1:{free_port()}" for _ in range(servers)]
        for url in urls:
            flags = f"--port {url.rpartition(':')[2]} -np 2 -t 1 -c 2048 --poll 0".split()
            start(stack, ["llama-server", "-m", file, *flags], f"{url}/health")
        listed = json.dumps([f"{url}/v1" for url in urls])
        config += (
            f'[[models]]\nname = "{name}"\nservers = {listed}\n'
            f'slots = 2\ncontext_tokens = 1024\nquality = "{options.quality}"\n'
        )
    (folder / "keelhaul.toml").write_text(config)
    command = [options.keelhaul, "up", "--config", folder / "keelhaul.toml", "--data", folder / "d"]
    start(stack, command, f"http://127.0.0.1:{api}/readyz")
    return f"http://127.0.0.1:{api}"


def ask(url, number, largest):
    rng, started = random.Random(number), time.monotonic()
    a, b = rng.randint(12, largest[0]), rng.randint(3, largest[1])
    sign, truth = rng.choice([("+", a + b), ("-", a - b), ("*", a * b)])
    schema = {"properties": {"answer": {"type": "integer"}}, "required": ["answer"]}
    step = {
        "instruction": "Give the answer as JSON.",
        "max_tokens": 24,
        "sampling": {"temperature": 0.7},
        "response_format": {
            "type": "json_schema",
            "json_schema": {"name": "sum", "schema": {"type": "object", **schema}},
        },
    }
    body = {"input": f"What is {a} {sign} {b}?", "steps": [step], "deadline_s": DEADLINE_S}
    try:
        job = call(f"{url}/v1/jobs/{call(f'{url}/v1/jobs', body)['id']}?wait=120")
    except OSError:
        return False, None, "refused"
    took_s = time.monotonic() - started
    is_right = re.findall(r"-?\d+", job["output"] or "")[:1] == [str(truth)]
    models = [decision["model"] for decision in job["steps"][0].get("routing", [])]
    return is_right and took_s <= DEADLINE_S, took_s, "+".join(models)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs=3)
    parser.add_argument("--keelhaul", default=Path(sys.executable).with_name("keelhaul"))
    parser.add_argument("--quality", default="none")
    parser.add_argument("--sums", choices=SUMS, default="easy")
    parser.add_argument("--jobs", type=int, default=800, help="the first third only warm up")
    parser.add_argument("--rate", type=float, default=0.9, help="jobs a second")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(200) as clients:
        url, asked, gaps = start_pool(stack, options), [], random.Random(0)
        for number in range(options.jobs):
            asked.append(clients.submit(ask, url, number, SUMS[options.sums]))
            time.sleep(gaps.expovariate(options.rate))
        hits, times, routes = zip(*[job.result() for job in asked[len(asked) // 3 :]], strict=True)
    print(f"{100 - 100 * fmean(hits):.1f}% missed, mean {fmean(filter(None, times)):.2f} s")
    for route, count in Counter(routes).most_common():
        right = fmean(hit for hit, other in zip(hits, routes, strict=True) if other == route)
        print(f"{count:5} {route}: {right:.0%} right")


if __name__ == "__main__":
    main()
