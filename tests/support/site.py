"""`Machines` as an operator runs them: with keys for two tenants, and a file on each machine."""

import json
import re
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support.machines import Machines
from support.scripted_server import DONE, END, HEAD, delta, finish, framed, usage
from support.waiting import within

from keelhaul.config.schema import Cluster, Key

NODES = ["n1", "n2", "n3"]
CLUSTER = Cluster("a-secret-of-enough-length", workers=1)
OPERATOR, ACME, ZETA = Key("operator-token"), Key("acme-token", "acme"), Key("zeta-token", "zeta")
KEYS = OPERATOR, ACME, ZETA


def answer(body):
    """Is silent for N seconds if the prompt says "Think N s.". It counts 100 + 100 tokens."""
    asked = re.findall(r"Think ([0-9.]+) s\.", json.dumps(body["messages"]))
    yield HEAD
    if asked:
        yield float(asked[-1])
    yield framed(delta(uuid.uuid4().hex) + finish() + usage(100, 100) + DONE) + END


def bearer(key):
    return {"Authorization": f"Bearer {key.token}"}


class Site(Machines):
    nodes = NODES

    def __init__(self, folder, **options):
        super().__init__(folder, **{"cluster": CLUSTER, "keys": KEYS, "answer": answer, **options})
        self.token = OPERATOR.token

    def write(self, machine, **settings):
        return self.file(self.nodes, machine, **settings)

    def form(self, nodes=NODES, **settings):
        self.nodes = nodes
        for node in nodes:
            self.start(node, file=self.write(node, **settings))
        self.wait_ready(*nodes)

    def edit(self, *machines, **settings):
        """Gives each machine a file, reloads it, and waits until it has dealt with that."""
        for machine in machines:
            before = self.log(machine).count("reloaded the settings")
            self.write(machine, **settings)
            self.reload(machine)
            assert within(10, lambda: self.log(machine).count("reloaded the settings") > before)  # noqa: B023

    def try_apply(self, *flags, at="n1", **settings):
        words = "--config", self.write("applied", **settings), "--url", self.url(at)
        return self.run("apply", *words, "--key", OPERATOR.token, *flags)

    def apply(self, **settings):
        done = self.try_apply(**settings)
        assert done.returncode == 0, done.stderr

    def change(self, **settings):
        """Runbook 09: apply the file, then copy it to every node and reload each."""
        self.apply(**settings)
        self.edit(*self.nodes, **settings)

    def send(self, text, key=OPERATOR, at="n1", step=None, **fields):
        body = {"input": text, "steps": [{"max_tokens": 100, **(step or {})}], **fields}
        return self.call(at, "/v1/jobs", body, headers=bearer(key))

    def finish(self, text, key=OPERATOR, at="n1", step=None, wait_s=10, **fields):
        status, job = self.send(text, key, at, step, **fields)
        assert status == 202, (status, job)
        path = f"/v1/jobs/{job['id']}?wait={wait_s}"
        return self.call(at, path, headers=bearer(key), timeout_s=wait_s + 15)[1]

    def run_job(self, text="A question.", *, key=OPERATOR, job=None, **step):
        """One job of one step, to its end. A refusal is returned with the status `refused`."""
        body = {"steps": [{"instruction": "Answer.", **step}], "timeout_s": 40, **(job or {})}
        body |= {"input": text} if isinstance(text, str) else {"messages": text}
        status, made = self.call("n1", "/v1/jobs", body, headers=bearer(key))
        if status not in (200, 202):
            return {"status": "refused", "error": made}
        while made["status"] not in ("completed", "failed"):
            path = f"/v1/jobs/{made['id']}?wait=30"
            status, made = self.call("n1", path, headers=bearer(key), timeout_s=45)
            assert status == 200, made
        return made

    def run_jobs(self, count, text="Question", *, at_once=8, **fields):
        with ThreadPoolExecutor(at_once) as threads:
            return list(threads.map(lambda n: self.run_job(f"{n}. {text}", **fields), range(count)))

    def chat(self, name, text="A question.", **fields):
        messages = [{"role": "user", "content": text}]
        body = {"model": name, "messages": messages, "timeout_s": 40, **fields}
        return self.call("n1", "/v1/chat/completions", body, timeout_s=100)

    def check(self):
        return self.run("check", "--config", self.root / "n1.toml")

    def spent(self, name):
        time.sleep(1.5)
        models = self.call("n1", "/v1/status")[1]["models"]
        return next(each for each in models if each["name"] == name)["spent"]


def endings(jobs):
    """How many jobs gave each output, or each error's code."""
    return Counter(
        job["output"]
        if job["status"] == "completed"
        else f"{job['status']}: {job['error']['code']}"
        for job in jobs
    )
