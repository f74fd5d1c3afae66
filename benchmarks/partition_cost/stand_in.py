"""Stands in for several runners, at a twentieth of their CPU. `run.py` starts it.

Each job is submitted straight to the leader, run with outputs that were packed beforehand, awaited
at some node, and checked. A line of running totals is printed whenever one is read.
"""

import asyncio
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
from keelhaul.executor.attachment import Attachment
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs import packing
from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.jobs.records import Accepted, Entry, Facts, StepDone, Summary
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Decision, Option, StepResult
from keelhaul.jobs.view import Rendered
from keelhaul.leader import protocol
from keelhaul.peers import requests
from keelhaul.runtime.guests import Guest
from keelhaul.runtime.uplink import Uplink

BATCH_S = 0.05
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
        self.hold, self.echo, self.attachment = protocol.Hold(0, {}, {}), 0.0, Attachment()
        self.process, self.slots = random.getrandbits(63), 0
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

    def hear_cycle(self, partition, cycle_s):
        pass

    def works_for(self, node, within_s):
        return node == self.leader

    def status(self):
        version = self.hold.version
        return protocol.Status(version, reaches_servers=True, has_room=True, echo=self.echo)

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
                self.notices.append(self.status())
            elif kind is protocol.Hold:
                self.hold, self.slots = order, sum(order.slots.values())
                self.notices.append(self.status())
            elif kind is protocol.Invite and order.term >= self.term:
                self.leader, self.term, self.echo = node, order.term, order.stamp
                self.totals["invitations"] += 1
                self.running.clear()
                self.due.clear()
                held = self.status(), {}, [], False, {}, self.process
                self.notices = [protocol.Attach(order.session, self.profile, *held)]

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
            attempt = random.getrandbits(62)
            done = StepDone.of(key_hash, nonce, step, job.outputs[step], attempt, run[2], last=last)
            summary = job.summary if last else None
            self.notices.append(protocol.Output(done, "m", 200, handout, summary))
        if self.notices and self.leader in self.senders:
            load = protocol.Load(0, 0, False, self.slots, self.slots > 0, self.hold.stint)
            self.senders[self.leader]([*self.notices, load])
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
        affinity = 1 + random.getrandbits(32) if self.plan["input"] >= SHORTEST_PREFIX_CHARS else 0
        accept = requests.Accept(0, job, True, affinity)
        self.call(self.leader, accept, partial(self.accepted, job, time.monotonic()))

    def accepted(self, job, sent_at, reply):
        if reply.exception():
            self.totals["refused"] += 1
            return
        self.acks.append(time.monotonic() - sent_at)
        self.totals["accepted"] += 1
        if random.random() < self.plan["reads"]:
            read = requests.Read(job.key_hash, job.job_id, job.tenant, 30.0, unpacks_itself=True)
            node, _ = self.uplink.to_others._way_to_copy(set())
            self.call(node, read, partial(self.check, job.key_hash))

    def check(self, key_hash, reply):
        if error := reply.exception():
            self.totals["refused" if getattr(error, "code", "") == "busy" else "failed"] += 1
        else:
            job = decode_job(reply.result())
            text = job.json or packing.expand(packing.unpack_history(job.records)[-1].record.body)
            is_right = self.jobs[key_hash[-1]].answer in text
            self.totals["right" if is_right else "wrong"] += 1


decode_job = msgspec.msgpack.Decoder(Rendered).decode


async def offer(runners, most, totals):
    """After refusals it offers less, as a runner does, and then more again."""
    while not all(runner.slots for runner in runners):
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
