"""Stands in for several runners, at a twentieth of their CPU. `run.py` starts it.

It runs under the Python of the release that is measured, and speaks its peer protocol. Each job is
submitted straight to the leader, run with outputs that were packed beforehand, awaited at some
node, and checked. A line of running totals is printed whenever one is read.
"""

import asyncio
import inspect
import json
import os
import random
import sys
import sysconfig
import time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop

from keelhaul.config.load import load_config
from keelhaul.eventloop.garbage import collect_garbage
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs import packing
from keelhaul.jobs.records import Accepted, Entry, Facts, StepDone, Summary
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Decision, Option, StepResult
from keelhaul.jobs.view import Rendered
from keelhaul.leader import protocol
from keelhaul.peers import requests
from keelhaul.runtime.guests import Guest
from keelhaul.runtime.uplink import Uplink

BATCH_S = 0.0125
TENANTS = [f"tenant-{n}" for n in range(8) for _ in range(8 // (n + 1))]
OUTPUT_CHARS = 800


class Template(NamedTuple):
    body: bytes
    outputs: list[bytes]
    summary: Summary
    answer: bytes


def templates(plan):
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    code = "".join(path.read_text("ascii", "ignore") for path in paths)
    words = " ".join(code.split())

    def cut(text, size):
        return text[(at := random.randrange(len(text) - size)) : at + size]

    def result():
        draw = [round(random.random(), 3) for _ in range(12)]
        options = tuple(
            Option(m, draw.pop(), random.randrange(400), draw.pop(), draw.pop()) for m in "sml"
        )
        routed = Decision("m", "http://10.0.0.1/v1", "first", "committed", *draw[:2], 9, 1, options)
        return StepResult(cut(words, OUTPUT_CHARS), "m", draw.pop(), 200, "stop", 1, (routed,))

    for _ in range(256):
        steps = tuple(StepRequest(cut(words, 60)) for _ in range(plan["steps"]))
        body = packing.pack_request(JobRequest(cut(code, plan["input"]), steps, "w"))
        results = [result() for _ in steps]
        outputs = list(map(packing.pack_result, results))
        records = [Accepted(bytes(16), new_job_id(bytes(16)), "t", 0.0, body, 900.0, 60.0)]
        records += [StepDone(b"", n, n + 1 == len(steps), each) for n, each in enumerate(outputs)]
        repacked = packing.repack_history([Entry(0, 0.0, record) for record in records])
        summary = Summary(repacked or b"", Facts("w", 0, False, {"m": 200 * len(steps)}))
        yield Template(body, outputs, summary, msgspec.json.encode(results[-1].output))


class Runner:
    def __init__(self, number, config, plan, jobs, totals, acks):
        self.senders, self.leader, self.term = {}, None, 0
        self.version, self.echo, self.has_slots = 0, 0.0, False
        self.plan, self.jobs, self.totals, self.acks = plan, jobs, totals, acks
        # By key hash: the nonce, the hand-out and the next step. By batch: the key hashes due.
        self.running, self.due, self.batch = {}, defaultdict(list), 0
        self.notices = []
        self.profile = protocol.Profile(f"runner-{os.getpid()}-{number}", 0, is_runner=True)
        self.uplink = Uplink(Guest(self.profile, 0, True, None), lambda: config, self, self.report)

    async def report(self):
        return []

    def disconnected(self, node):
        self.senders.pop(node, None)

    def status(self):
        return protocol.Status(self.version, reaches_servers=True, has_room=True, echo=self.echo)

    def receive(self, node, orders):
        for order in orders:
            if (kind := type(order)) is protocol.Committed:
                self.start_step(order.key_hash)
            elif kind is protocol.Offer:
                key_hash, nonce = order.record.key_hash, order.record.nonce
                self.running[key_hash] = [nonce, 0, 0]
                if order.is_binding:
                    self.start_step(key_hash)
                else:
                    self.notices.append(protocol.OfferReply(key_hash, nonce))
            elif kind is protocol.Assign:
                job = order.history[0].record
                self.running[job.key_hash] = [job.nonce, order.handout, len(order.history) - 1]
                self.start_step(job.key_hash)
            elif kind is protocol.Ping:
                self.echo = order.stamp
            elif kind is protocol.Hold:
                self.version, self.has_slots = order.version, bool(order.slots)
            elif kind is protocol.Invite and order.term >= self.term:
                self.leader, self.term, self.echo = node, order.term, order.stamp
                self.totals["invitations"] += 1
                self.running.clear()
                self.due.clear()
                attach = protocol.Attach(order.session, self.profile, self.status(), {}, [], False)
                self.notices = [attach]

    def start_step(self, key_hash):
        if key_hash in self.running:
            batches = 1 + int(2 * random.random() * self.plan["step_s"] / BATCH_S)
            self.due[self.batch + batches].append(key_hash)

    def send_batch(self):
        self.batch += 1
        for key_hash in self.due.pop(self.batch, ()):
            if (run := self.running.get(key_hash)) is None:
                continue
            (nonce, handout, step), job = run, self.jobs[key_hash[-1]]
            run[2] += 1
            if last := run[2] == len(job.outputs):
                del self.running[key_hash]
            done = StepDone(key_hash, step, last, job.outputs[step], nonce, random.getrandbits(62))
            summary = job.summary if last else None
            self.notices.append(protocol.Output(done, "m", 200, handout, summary))
        if self.batch % 20 == 0:
            self.notices.append(self.status())
        if self.notices and self.leader in self.senders:
            self.senders[self.leader](self.notices)
        self.notices = []

    def call(self, node, request, then):
        if (link := self.uplink.mesh.outgoing.get(self.uplink._names.index(node))) is None:
            self.totals["failed"] += 1
        else:
            self.uplink._calls.call(link, request).add_done_callback(then)

    def submit(self):
        key_hash, tenant = os.urandom(16), random.choice(TENANTS)
        body = self.jobs[key_hash[-1]].body
        job = Accepted(key_hash, new_job_id(key_hash), tenant, 0.0, body, 900.0, 60.0, workflow="w")
        self.totals["offered"] += 1
        self.call(self.leader, ACCEPT(record=job), partial(self.accepted, job, time.monotonic()))

    def accepted(self, job, sent_at, reply):
        if reply.exception():
            self.totals["refused"] += 1
            return
        self.acks.append(time.monotonic() - sent_at)
        self.totals["accepted"] += 1
        if random.random() < self.plan["reads"]:
            read = READ(job.key_hash, job.job_id, job.tenant, 30.0)
            self.call(self.reader(), read, partial(self.check, job.key_hash))

    def reader(self):
        """The node that this release's runners would ask. Up to 0.5.0, all took turns."""
        choose = getattr(self.uplink.to_others, "_way_to_copy", None)
        return choose(set())[0] if choose else random.choice(self.uplink._names)

    def check(self, key_hash, reply):
        if error := reply.exception():
            self.totals["refused" if getattr(error, "code", "") == "busy" else "failed"] += 1
        else:
            job = decode_job(reply.result())
            text = job.json or packing.expand(packing.unpack_history(job.records)[-1].record.body)
            is_right = self.jobs[key_hash[-1]].answer in text
            self.totals["right" if is_right else "wrong"] += 1


HAS_SHARD = "shard" in inspect.signature(requests.Accept).parameters
ACCEPT = partial(requests.Accept, keyed=True, **({"shard": 0} if HAS_SHARD else {}))
UNPACKS = "unpacks_itself" in inspect.signature(requests.Read).parameters
READ = partial(requests.Read, **({"unpacks_itself": True} if UNPACKS else {}))
decode_job = msgspec.msgpack.Decoder(Rendered).decode


async def offer(runners, most, totals):
    """After refusals it offers less, as a runner does, and then more again."""
    while not all(runner.has_slots for runner in runners):
        await asyncio.sleep(0.1)
    due_at = steer_at = time.monotonic()
    rate, refused = most / 2, 0
    while True:
        # What a stall of this process would pile up is dropped, and shows as a lower rate.
        due_at = max(due_at, (now := time.monotonic()) - 0.1)
        if now > steer_at:
            rate = 0.9 * rate if totals["refused"] > refused else min(rate + most / 40, most)
            steer_at, refused = now + 0.2, totals["refused"]
        while due_at < now:
            random.choice(runners).submit()
            due_at += random.expovariate(rate)
        await asyncio.sleep(0.001)


async def send_batches(runners):
    while True:
        await asyncio.sleep(BATCH_S - (time.time() + 0.004) % BATCH_S + 0.001)
        for runner in runners:
            runner.send_batch()


async def main(config, plan):
    # One process checks what another has run.
    random.seed(0)
    jobs, totals, acks = list(templates(plan)), Counter(), []
    random.seed()
    runners = [Runner(n, config, plan, jobs, totals, acks) for n in range(plan["runners"])]

    def tell():
        if not sys.stdin.readline():
            os._exit(0)
        print(json.dumps({"leader": runners[0].leader, "acks": acks, "totals": totals}), flush=True)
        acks.clear()
        totals.clear()

    asyncio.get_running_loop().add_reader(sys.stdin, tell)
    dialling = [runner.uplink.mesh.dial() for runner in runners]
    working = offer(runners, plan["rate"], totals), send_batches(runners), collect_garbage()
    await asyncio.gather(*working, *dialling)


if __name__ == "__main__":
    uvloop.run(main(load_config(Path(sys.argv[1])), json.loads(sys.argv[2])))
