"""etcd members on loopback, with the methods of `LocalCluster` that the benchmarks use."""

import base64
import json
import time
from pathlib import Path

from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import Child, kill_all

MEMBERS = 12


class EtcdCluster:
    def __init__(self, program: str, data: Path):
        self.names = [f"m{number}" for number in range(MEMBERS)]
        ports = free_ports(2 * MEMBERS)
        self.ports = dict(zip(self.names, ports[:MEMBERS], strict=True))
        self.peer_urls = {
            name: f"http://127.0.0.1:{port + MEMBERS}" for name, port in self.ports.items()
        }
        self.program, self.data, self.children = program, data, {}

    def __enter__(self):
        self.start()
        for name, child in self.children.items():
            child.wait_until(lambda n=name: self.put(n, "ready"), name, time.monotonic() + 60)
        return self

    def __exit__(self, *_):
        self.kill()

    def folder(self, name):
        return self.data / name

    def start(self, *names):
        members = ",".join(f"{name}={url}" for name, url in self.peer_urls.items())
        for name in names or self.names:
            url, peer_url = f"http://127.0.0.1:{self.ports[name]}", self.peer_urls[name]
            argv = [
                *(self.program, "--name", name, "--data-dir", self.folder(name)),
                *("--listen-client-urls", url, "--advertise-client-urls", url),
                *("--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url),
                *("--initial-cluster", members, "--quota-backend-bytes", str(8 << 30)),
            ]
            # With a thread for each core of the machine, each member spends more CPU idling.
            env = {"GOMAXPROCS": "2"}
            self.children[name] = Child(argv, log=self.data / f"{name}.log", env=env)

    def kill(self, *names):
        kill_all(self.children[name] for name in names or self.children)

    def leader_port(self):
        for name, port in self.ports.items():
            status = self.call(name, "maintenance/status", {})
            if status["leader"] == status["header"]["member_id"]:
                return port
        raise RuntimeError("etcd has no leader")

    def put(self, name, key):
        return self.call(name, "kv/put", {"key": base64.b64encode(key.encode()).decode()})

    def has(self, name, key):
        """By a linearizable read. None if the member gives no answer."""
        reply = self.call(name, "kv/range", {"key": base64.b64encode(key.encode()).decode()})
        return reply and "kvs" in reply

    def call(self, name, method, request):
        url = f"http://127.0.0.1:{self.ports[name]}/v3/{method}"
        status, body = fetch(url, json.dumps(request).encode(), timeout_s=2)
        return json.loads(body) if status == 200 else None
