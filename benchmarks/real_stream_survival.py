"""Whether real llama.cpp servers behind three nodes give the same greedy answer through each fault.

python benchmarks/real_stream_survival.py LLAMA_SERVER MODEL.gguf [FIRST_PORT [reasoning]]

With `reasoning`, the servers make a model that does not reason write 30 tokens of reasoning first.
"""

import itertools
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import httpx2
import openai

from keelhaul.client import sdk
from keelhaul.config.schema import Cluster, Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

FAULTS = (
    "kill-server",
    "hang-server",
    "kill-executor",
    "pause-executor",
    "stop-executor",
    "kill-both",
)
TOOL = {"type": "function", "function": {"name": "weather", "parameters": {"type": "object"}}}
CALLS = ("Why is the sky blue? Explain at length.", []), ("Explain recursion at length.", [TOOL])
THINKING_TEMPLATE = (
    "{% for m in messages %}<|im_start|>{{ m.role + '\n' }}"
    "{% if loop.last and m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}"
    "{{ (m.content or '') + '<|im_end|>\n' }}{% endfor %}"
    "{% if add_generation_prompt %}{{ '<|im_start|>assistant\n<think>' }}{% endif %}"
)
THINKING = "--chat-template", THINKING_TEMPLATE, "--reasoning-budget", "30", "--ignore-eos"
keys = itertools.count()


def serve(port):
    # These make reading a text round as writing it does.
    exact = "-fa", "off", "-ctk", "f32", "-ctv", "f32"
    command = sys.argv[1], "-m", sys.argv[2], "--port", str(port), "-t", "1", "-np", "2", *exact
    command += THINKING if "reasoning" in sys.argv else ()
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def get(cluster, path):
    return httpx2.get(cluster.url(cluster.names[0]) + path, timeout=30).json()


def until(find):
    while not (found := find()):
        time.sleep(0.05)
    return found


def stream(cluster, node, key, prompt, tools):
    http = sdk.http_client(list(map(cluster.url, cluster.names)))
    with openai.OpenAI(base_url=f"{cluster.url(node)}/v1", api_key="x", http_client=http) as client:
        yield from client.chat.completions.create(
            model="auto",
            messages=[{"role": "user", "content": prompt}],
            tools=tools,
            temperature=0,
            max_tokens=200,
            stream=True,
            extra_headers={"Idempotency-Key": key},
        )


def strike(cluster, servers, executor, fault):
    """Returns how to undo it."""
    if fault.endswith("server"):
        (url,) = [each["url"] for each in get(cluster, "/v1/pool")["servers"] if each["running"]]
        servers[port := httpx2.URL(url).port].send_signal(
            signal.SIGSTOP if "hang" in fault else signal.SIGKILL
        )
        return lambda: (
            servers[port].kill(),
            servers.pop(port).wait(),
            servers.update({port: serve(port)}),
        )
    {"kill": cluster.kill, "pause": cluster.pause, "stop": cluster.stop}[fault.split("-")[0]](
        executor
    )
    return lambda: (cluster.resume if "pause" in fault else cluster.start)(executor)


def answer(cluster, servers, call, fault):
    def loads():
        nodes = get(cluster, "/v1/status")["nodes"]
        return [each["name"] for each in nodes if (each["load"] or {}).get("jobs_in_flight")]

    until(lambda: all(each["state"] == "up" for each in get(cluster, "/v1/pool")["servers"]))
    until(lambda: not loads())
    # A first try shows where the step runs.
    next(first := stream(cluster, cluster.names[0], key := f"call-{next(keys)}", *call))
    first.close()
    (executor,) = until(loads)
    node = executor if fault == "kill-both" else next(n for n in cluster.names if n != executor)
    text, undo = "", None
    for chunk in stream(cluster, node, key, *call):
        text += chunk.choices[0].delta.content or ""
        if fault and undo is None and len(text) > 60:
            undo = strike(cluster, servers, executor, fault)
    if undo:
        undo()
        cluster.wait_ready()
    return text, get(cluster, f"/v1/jobs/{chunk.id}")["steps"][0]


def main():
    first = int(sys.argv[3]) if sys.argv[3:] else 9000
    servers = {port: serve(port) for port in range(first, first + 2)}
    urls = tuple(f"http://127.0.0.1:{port}/v1" for port in servers)
    model = Model("small", urls, slots=2, context_tokens=2048, tools=True)
    config = lay_out(3, (model,), cluster=Cluster(workers=1, drain_s=1))
    try:
        with tempfile.TemporaryDirectory() as scratch:
            path = write_config(Path(scratch, "keelhaul.toml"), config)
            with LocalCluster(path, Path(scratch, "data")) as cluster:
                cluster.start()
                cluster.wait_ready()
                # With a tool on offer, the forced reasoning does not end.
                for call in CALLS[:1] if "reasoning" in sys.argv else CALLS:
                    unbroken, plain = answer(cluster, servers, call, None)
                    for fault in FAULTS:
                        text, step = answer(cluster, servers, call, fault)
                        counts = [step[n] == plain[n] for n in ("prompt_tokens", "output_tokens")]
                        join = step["routing"][-1].get("stem_chars")
                        print(
                            f"{fault}, {len(call[1])} tools: same text {text == unbroken}, same "
                            f"usage {all(counts)}, joined at {join} of {len(text)} characters",
                            flush=True,
                        )
    finally:
        for server in servers.values():
            server.kill()


if __name__ == "__main__":
    main()
