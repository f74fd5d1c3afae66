"""Real nodes and runners, with toy model servers, each as a process of its own."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import psutil
import tomli_w
from bad_disks import DISKS
from protocols import CHAT_TOOL

HERE = Path(__file__).parent
TENANTS = "ann", "bob", "limited", "payer"
TOKENS_PER_MINUTE = 4000
PRICES = {"input": 1000.0, "output": 4000.0}
MOST_PARTITIONS = 8
WORKFLOW_STEPS = [
    *[{"instruction": "[words=8 pace=30 call=1]", "tools": [CHAT_TOOL]}] * 2,
    {"instruction": "[words=20 pace=30]"},
]
SERVER_KINDS = "counts", "counts", "counts-late", "counts", "restarts"


def key_of(tenant):
    return f"outside-check-key-of-{tenant}"


class Process:
    def __init__(self, log):
        self.log, self.popen = log, None

    def start(self, *argv, environment=()):
        with self.log.open("a") as log:
            environment = os.environ | {"KEELHAUL_THROWAWAY": "1"} | dict(environment)
            self.popen = subprocess.Popen(
                list(map(str, argv)), stdout=log, stderr=log, env=environment
            )

    @property
    def is_running(self):
        return self.popen is not None and self.popen.poll() is None

    def family(self):
        if not self.is_running:
            return []
        parent = psutil.Process(self.popen.pid)
        return [parent, *parent.children(recursive=True)]

    def signal_all(self, number):
        for member in self.family():
            with contextlib.suppress(psutil.NoSuchProcess):
                member.send_signal(number)

    async def ended(self):
        while self.is_running:
            await asyncio.sleep(0.05)
        return self.popen.returncode


class Cluster:
    def __init__(self, options):
        self.options, self.folder, self.port = options, options.out, options.port
        self.program = options.upgrade_from or options.keelhaul
        self.nodes = [f"n{number}" for number in range(options.nodes)]
        self.runners = [f"r{number}" for number in range(options.runners)]
        self.machines = self.nodes + self.runners
        self.servers = [f"s{number}" for number in range(options.servers)]
        names = *self.machines, *self.servers, "paid", "relays"
        self.processes = {name: Process(self.folder / f"{name}.log") for name in names}
        self.partitions = options.partitions
        self.disks = {node: DISKS[options.disks](self.folder, node) for node in self.nodes}

    def url(self, machine):
        return f"http://127.0.0.1:{self.port + self.machines.index(machine)}"

    def data(self, node):
        return self.disks[node].folder / "data"

    def peer(self, source, target):
        """Where `source` finds `target`: at a relay, unless they are the same machine."""
        host = f"127.0.0.{self.machines.index(target) + 2}"
        return host, self.port + 50 + 16 * self.machines.index(source)

    def server_port(self, server):
        return self.port + 20 + [*self.servers, "paid"].index(server)

    def write_config(self, machine, nodes=None):
        options = self.options
        urls = [f"http://127.0.0.1:{self.server_port(s)}/v1" for s in [*self.servers, "paid"]]
        model = {"slots": options.slots, "context_tokens": 2_000_000}
        paid = {"cost": PRICES, "budget_per_day": options.budget, "listed_only": True}
        config = {
            "cluster": {
                "secret": "7d1f0c52a9e84b36c0d9f7e215ab4c68",
                "partitions": options.partitions,
                "workers": options.workers,
                "retention_s": options.retention,
            },
            "keys": [{"token": key_of("operator")}]
            + [{"token": key_of(tenant), "tenant": tenant} for tenant in TENANTS],
            "tenants": [{"name": "limited", "tokens_per_minute": TOKENS_PER_MINUTE}],
            "workflows": [{"name": "review", "steps": WORKFLOW_STEPS}],
            "nodes": [
                {
                    "name": node,
                    "api": self.url(node).removeprefix("http://"),
                    "peer": "{}:{}".format(*self.peer(machine, node)),
                }
                for node in nodes or self.nodes
            ],
            "models": [
                *(
                    {"name": f"toy{n}", "servers": urls[n : -1 : options.models], **model}
                    for n in range(options.models)
                ),
                {"name": "paid", "servers": urls[-1:], **model, **paid},
            ],
        }
        if options.bucket:
            config["archive"] = {
                "url": "s3://jobs/check",
                "endpoint": f"http://127.0.0.1:{self.port + 19}",
                "access_key": "check",
                "secret_key": "check",
                "local_s": 20,
            }
        (path := self.folder / f"{machine}.toml").write_text(tomli_w.dumps(config))
        return path

    def start(self, name, nodes=None):
        program, environment = [self.program], {}
        if name in self.nodes:
            place = "node", "--name", name, "--data", self.disks[name].seen_by_node / "data"
            program, environment = [*self.disks[name].prefix, *program], self.disks[name].boot()
        elif name in self.runners:
            peer = "{}:{}".format(*self.peer(name, name))
            place = "runner", "--api", self.url(name).removeprefix("http://"), "--peer", peer
        else:
            return self.start_server(name)
        config = self.write_config(name, nodes)
        argv = *program, *place, "--config", config
        return self.processes[name].start(*argv, environment=environment)

    def start_server(self, name):
        model, kind = "paid", "counts"
        if name != "paid":
            place, model = divmod(self.servers.index(name), self.options.models)
            model, kind = f"toy{model}", SERVER_KINDS[place % len(SERVER_KINDS)]
        self.processes[name].start(
            *(sys.executable, HERE / "model_server.py", name, model),
            *(self.folder / f"{name}.jsonl", "--port", self.server_port(name)),
            *("--kind", kind, "--breaks", self.options.breaks),
        )

    async def start_all(self):
        routes = [
            [source, node, offset, host, port + offset, self.peer(node, node)[1] + offset]
            for source in self.machines
            for node in self.nodes
            for host, port in [self.peer(source, node)]
            for offset in range(MOST_PARTITIONS)
            if source != node
        ]
        (routes_file := self.folder / "routes.json").write_text(json.dumps(routes))
        relays = sys.executable, HERE / "relays.py", routes_file, self.folder / "cuts.json"
        self.processes["relays"].start(*relays)
        for name in *self.servers, "paid", *self.machines:
            self.start(name)
        await self.ready()

    def cut(self, directions):
        (self.folder / "cuts.json").write_text(json.dumps(directions))
        self.processes["relays"].signal_all(signal.SIGHUP)

    async def ready(self, machines=None, patience_s=90):
        give_up_at = time.monotonic() + patience_s
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(3)) as http:
            for machine in machines or self.machines:
                while True:
                    try:
                        async with http.get(f"{self.url(machine)}/readyz") as reply:
                            if reply.status == 200:
                                break
                            reason = await reply.text()
                    except (aiohttp.ClientError, TimeoutError) as error:
                        reason = repr(error)
                    if time.monotonic() > give_up_at:
                        raise RuntimeError(f"{machine} did not become ready: {reason}")
                    await asyncio.sleep(0.2)

    async def pool(self, machine):
        headers = {"Authorization": f"Bearer {key_of('operator')}"}
        async with (
            aiohttp.ClientSession(headers=headers, raise_for_status=True) as http,
            http.get(f"{self.url(machine)}/v1/pool") as reply,
        ):
            return await reply.json()

    async def command(self, *argv):
        """Runs an operator's command, and gives its exit code and output."""
        urls = ",".join(map(self.url, self.nodes))
        environment = os.environ | {"KEELHAUL_URL": urls, "KEELHAUL_KEY": key_of("operator")}
        process = await asyncio.create_subprocess_exec(
            *map(str, (self.program, *argv)),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=environment,
        )
        output, _ = await process.communicate()
        return process.returncode, output.decode()

    def kill_all(self):
        for process in self.processes.values():
            process.signal_all(signal.SIGKILL)
