"""Real nodes and runners, each on a machine of its own: an address, a folder and a config file.

A machine is any label. Its node has the same name unless a test says otherwise, so that a name can
move to another machine and a replaced machine can return.
"""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
import uuid
from collections import defaultdict
from contextlib import ExitStack, contextmanager, suppress
from itertools import permutations
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.addresses import own_network
from support.preload import compiled
from support.relay import Background, Way, start_relay
from support.scripted_server import DONE, END, HEAD, ScriptedServer, delta, finish, framed, reply
from support.waiting import within

from keelhaul.config.schema import Cluster, Config, Model, Node
from keelhaul.local.layout import PORTS_PER_PEER, write_config
from keelhaul.local.processes import KEELHAUL, Child, kill_all, stop_all

_API_PORT, _PEER_PORT = 7400, 7500
_NO_SPARE_CPU = "no CPU to spare for background jobs"
_NGINX_FILE = Path(__file__).parents[2] / "deploy" / "nginx.conf"


def job(text="A question.", steps=1, **fields):
    """`steps` is a list of steps, or how many plain ones there are."""
    if isinstance(steps, int):
        steps = [{"instruction": f"Step {n}."} for n in range(steps)]
    return {"input": text, "steps": steps, **fields}


def unique_answer(body):
    """Text that no other request gets. It takes N seconds if the prompt says "Take N s."."""
    asked = re.findall(r"Take ([0-9.]+) s\.", " ".join(str(m["content"]) for m in body["messages"]))
    until = time.monotonic() + (float(asked[-1]) if asked else 0)
    yield HEAD
    while (left_s := until - time.monotonic()) > 0:
        yield framed(delta(uuid.uuid4().hex[:6] + " "))
        yield min(left_s, 0.2)
    if body.get("tool_choice") == "required":
        function = {"name": body["tools"][0]["function"]["name"], "arguments": "{}"}
        yield framed(delta(tool_calls=[{"index": 0, "function": function}]))
    yield framed(delta(uuid.uuid4().hex) + finish() + DONE) + END


class Machines:
    """`models` maps each name to further fields of `Model`, and `settings` go to `Config`.

    Each model has one scripted server, in `servers`. `answer` turns a chat's body into its script.
    For several servers, give `pool` in place of `models`. It maps each name to a pair: the number
    of servers or a list of their answers, and the further fields. The servers are then in `pool`.

    With `relays`, `way` controls the peer links. They cover `later_partitions` too.
    """

    def __init__(
        self, folder, *, relays=False, answer=unique_answer, models=None, pool=None,
        later_partitions=0, **settings,
    ):  # fmt: skip
        self.root = folder
        self.token = self.tls = None
        self.children, self.servers, self.pool = {}, {}, {}
        self._answer = answer
        models = models or {"only": {"slots": 256, "context_tokens": 10_000_000}}
        self._pool = pool or {name: (1, fields) for name, fields in models.items()}
        self._later_partitions = later_partitions
        self._settings = {"cluster": Cluster(workers=1), **settings}
        self._numbers, self._launches = {}, {}
        self._ways = defaultdict(Way)
        self._detour = compiled("detour", folder) if relays else None
        self._stack = ExitStack()

    def __enter__(self):
        self._network = self._stack.enter_context(own_network())
        self.background = self._stack.enter_context(Background())
        for name, (answers, _) in self._pool.items():
            answers = [self._answer] * answers if isinstance(answers, int) else answers
            self.pool[name] = [self.add_server(answer) for answer in answers]
            self.servers[name] = self.pool[name][0]
        self.models = tuple(
            Model(name, **{"servers": tuple(each.url for each in self.pool[name]), **fields})
            for name, (_, fields) in self._pool.items()
        )
        return self

    def __exit__(self, *_):
        self.kill(*self.children)
        for machine, child in self.children.items():
            # Shown by pytest if the test fails.
            print(f"--- {machine}{child.last_output()}")
        self._stack.close()

    def add_server(self, answer=None):
        def script(request):
            if request.method == "POST":
                return (answer or self._answer)(request.body)
            return reply(200, {"data": []})

        return self.serve(script)

    def serve(self, script):
        """Starts a server. `script` turns each whole request into what the server plays."""
        server = self.background.run(ScriptedServer(script).__aenter__())
        self._stack.callback(self.kill_server, server)
        return server

    def kill_server(self, server):
        self.background.run(server.__aexit__())

    def host(self, machine):
        if machine not in self._numbers:
            self._numbers[machine] = len(self._numbers) + 1
            if self._detour:
                self._link(machine)
        return f"{self._network}.{self._numbers[machine]}"

    def api(self, machine):
        return f"{self.host(machine)}:{_API_PORT}"

    def peer(self, machine):
        return f"{self.host(machine)}:{_PEER_PORT}"

    def url(self, machine):
        return f"{'https' if self.tls else 'http'}://{self.api(machine)}"

    def folder(self, machine):
        return self.root / f"data-{machine}"

    def log(self, machine):
        return (self.root / f"{machine}.log").read_text()

    def file(self, nodes, title="keelhaul", **settings):
        """Writes a config file. `nodes` is a list of machines, or maps each node to its machine."""
        placed = nodes if isinstance(nodes, dict) else {machine: machine for machine in nodes}
        listed = tuple(Node(name, self.api(at), self.peer(at)) for name, at in placed.items())
        config = replace(Config(listed, self.models, **self._settings), **settings)
        return write_config(self.root / f"{title}.toml", config)

    def start(self, *machines, file=None, name=None, vouch=False, data=None, **how):
        """Nodes, by default with the file and name of their last start. `how` goes to `spawn`."""
        for machine in machines:
            last = self._launches.get(machine, (self.root / "keelhaul.toml", machine))
            path, node = self._launches[machine] = file or last[0], name or last[1]
            words = ["node", "--config", path, "--name", node, *["--vouch"] * vouch]
            self.spawn(machine, [*words, "--data", data or self.folder(machine)], **how)

    def start_runner(self, machine, file=None, **how):
        words = ["runner", "--config", file or self.root / "keelhaul.toml"]
        self.spawn(
            machine, [*words, "--api", self.api(machine), "--peer", self.peer(machine)], **how
        )

    def start_nginx(self, machine, upstreams, http_version="1.1"):
        """With the shipped file, changed only in its addresses."""
        if not shutil.which("nginx"):
            pytest.skip("needs nginx")
        text = _NGINX_FILE.read_text().replace("listen 8080", f"listen {self.api(machine)}")
        text = text.replace("proxy_http_version 1.1", f"proxy_http_version {http_version}")
        for number, upstream in enumerate(upstreams):
            text = re.sub(rf"127\.0\.0\.1:{7400 + number}\b", self.api(upstream), text)
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        paths = "".join(f"{kind}_temp_path {self.root};" for kind in kinds)
        (path := self.root / "nginx.conf").write_text(
            f"daemon off; master_process off; pid {self.root}/nginx.pid;"
            f"events {{ worker_connections 4096; }} http {{ access_log off; {paths}\n{text} }}"
        )
        self.spawn(machine, ["-e", "stderr", "-c", path], command=["nginx"])
        self.wait_ready(machine)

    def spawn(self, machine, words, *, command=KEELHAUL, env=None):
        assert not self.alive(machine), f"{machine} is already running"
        self.kill(*self.children.keys() & {machine})
        env = dict(env or {})
        if self._detour:
            env["LD_PRELOAD"] = f"{self._detour} {env.get('LD_PRELOAD', '')}"
            env |= {"DETOUR_PORT": str(_PEER_PORT), "DETOUR_OFFSET": str(self._offset(machine))}
        log = self.root / f"{machine}.log"
        self.children[machine] = Child([*command, *map(str, words)], log=log, env=env)

    def run(self, *words, command=KEELHAUL, timeout_s=90, env=None):
        """One of the operator's commands, such as `backup` or `reconfigure`, to its end."""
        argv = [*command, *map(str, words)]
        return subprocess.run(
            argv, capture_output=True, text=True, timeout=timeout_s, env=env and os.environ | env
        )

    def alive(self, machine):
        return machine in self.children and self.children[machine].alive

    def kill(self, *machines):
        kill_all(self.children[machine] for machine in machines)

    def stop(self, *machines):
        """SIGTERM. Returns the exit codes."""
        return stop_all(self.children[machine] for machine in machines)

    def pause(self, *machines):
        for machine in machines:
            self.children[machine].pause()

    def resume(self, *machines):
        for machine in machines:
            self.children[machine].resume()

    def reload(self, *machines):
        for machine in machines:
            self.children[machine].signal(signal.SIGHUP)

    def apply_file(self, file, machine="n1", *flags):
        done = self.run("apply", "--config", file, "--url", self.url(machine), *flags)
        assert done.returncode == 0, done.stderr

    def shorten_retention(self, machine, file):
        self.apply_file(file, machine, "--shorten-retention")

    def repartition(self, partitions, *machines):
        urls = ",".join(map(self.url, machines))
        done = self.run("repartition", "--url", urls, "--partitions", partitions)
        assert done.returncode == 0 and "Done" in done.stdout, done.stderr

    def way(self, source, target):
        """What carries one machine's bytes to another, whichever of them dialled."""
        assert self._detour, "links need relays=True"
        return self._ways[source, target]

    def cut(self, *pairs):
        for a, b in pairs:
            self.way(a, b).hold()
            self.way(b, a).hold()

    def isolate(self, machine):
        self.cut(*[(machine, other) for other in self._numbers if other != machine])

    def mend(self):
        for way in list(self._ways.values()):
            way.mend()

    def call(self, machine, path, body=None, **options):
        """The status, which is 0 for no answer, and the reply, parsed if it is JSON.

        Background work is refused at a node's first lateness, which any test beside this one can
        cause. That one refusal is waited out. Every other reply is the test's to judge.
        """
        deadline = time.monotonic() + 30
        while True:
            status, reply = self._call_once(machine, path, body, **options)
            if status != 503 or _NO_SPARE_CPU not in str(reply) or time.monotonic() > deadline:
                return status, reply
            time.sleep(0.2)

    def _call_once(self, machine, path, body, *, method=None, key=None, headers=None, timeout_s=15):
        address = self.api(machine)
        link = (
            http.client.HTTPSConnection(address, timeout=timeout_s, context=self.tls)
            if self.tls
            else http.client.HTTPConnection(address, timeout=timeout_s)
        )
        sent = {"Idempotency-Key": key} if key else {}
        sent |= {"Authorization": f"Bearer {self.token}"} if self.token else {}
        data = None if body is None else json.dumps(body)
        try:
            link.request(method or ("POST" if data else "GET"), path, data, sent | (headers or {}))
            response = link.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": repr(error)}
        finally:
            link.close()
        with suppress(ValueError):
            return response.status, json.loads(text or "{}")
        return response.status, text

    def bounded(self, machine, path):
        """A tag call's path, with the bound that spares the jobs which come after this."""
        status, reply = self.call(machine, path, method="POST" if "/cancel" in path else "DELETE")
        assert (status, reply["code"]) == (428, "bound_required")
        return f"{path}{'&' if '?' in path else '?'}through={reply['through']}"

    def post(self, machine, text="A question.", key=None, **fields):
        return self.call(machine, "/v1/jobs", job(text, **fields), key=key)

    def submit(self, machine, text="A question.", key=None, **fields):
        """The id of a job that was acknowledged, perhaps after some tries under one key."""
        deadline, key = time.monotonic() + 60, key or uuid.uuid4().hex
        while (answer := self.post(machine, text, key, **fields))[0] not in (200, 202):
            assert answer[0] in (0, 429, 503, 504) and time.monotonic() < deadline, answer
            time.sleep(0.2)
        return answer[1]["id"]

    def completed(self, machine, count, prefix="job", **fields):
        """Runs jobs to their end, and returns them by idempotency key."""
        keys = [f"{prefix}-{number}" for number in range(count)]
        ids = {key: self.submit(machine, key, key, **fields) for key in keys}
        ended = {
            key: self.call(machine, f"/v1/jobs/{id}?wait=60", timeout_s=75)[1]
            for key, id in ids.items()
        }
        assert all(each.get("status") == "completed" for each in ended.values()), ended
        return ended

    def is_ready(self, *machines):
        return all(self.call(machine, "/readyz", timeout_s=2)[0] == 200 for machine in machines)

    def wait_ready(self, *machines, timeout_s=60):
        assert within(timeout_s, lambda: self.is_ready(*machines)), {
            machine: self.call(machine, "/readyz", timeout_s=2) for machine in machines
        }

    def warnings(self, machine):
        status, answer = self.call(machine, "/v1/status")
        if status != 200:
            return [f"no status: {status} {answer}"]
        return [warning for warning in answer["warnings"] if "quality signal" not in warning]

    def loads(self, machine):
        """The load of each node and runner by its name, as this machine sees it."""
        status = self.call(machine, "/v1/status")[1]
        listed = [*status.get("nodes", ()), *status.get("runners", ())]
        return {each["name"]: each.get("load") or {} for each in listed}

    def leader(self, machine="n1"):
        """The name of a node that leads a partition, as this machine sees it."""

        def find():
            return next((n for n, load in self.loads(machine).items() if load.get("shards_led")), 0)

        found = within(30, find)
        assert found, "no node leads"
        return found

    def follower(self):
        """A founder that `leader` does not name."""
        leader = self.leader()
        return next(name for name in self.founders if name != leader)

    def _offset(self, machine):
        self.host(machine)
        return self._numbers[machine] * PORTS_PER_PEER

    def _link(self, newcomer):
        cluster = self._settings["cluster"]
        count = max(cluster.workers or 4, cluster.partitions or 1, self._later_partitions)
        ports = range(_PEER_PORT, _PEER_PORT + count)
        for a, b in permutations(self._numbers, 2):
            if newcomer in (a, b):
                for port in ports:
                    self._relay((self.host(b), port), self._offset(a), a, b)
        # A machine's workers reach each other at its peer address too.
        for port in ports:
            self._relay((self.host(newcomer), port), self._offset(newcomer), newcomer, newcomer)

    def _relay(self, target, offset, a, b):
        at = target[0], target[1] + offset
        listener = self.background.run(start_relay(at, target, self._ways[a, b], self._ways[b, a]))
        self._stack.callback(lambda: self.background.run(_close(listener)))


async def _close(listener):
    listener.close()


@contextmanager
def machines_in(folder, count, *, runners=0, envs=None, **options):
    """Yields `Machines` with a ready cluster of n1, n2, ... whose file is keelhaul.toml.

    The runners are r1, r2, ... `envs` has further variables for some of the nodes.
    """
    with Machines(folder, **options) as machines:
        machines.founders = [f"n{number + 1}" for number in range(count)]
        machines.runners = [f"r{number + 1}" for number in range(runners)]
        file = machines.file(machines.founders)
        for node in machines.founders:
            machines.start(node, file=file, env=(envs or {}).get(node))
        machines.wait_ready(*machines.founders)
        for runner in machines.runners:
            machines.start_runner(runner)
        machines.wait_ready(*machines.runners)
        yield machines
