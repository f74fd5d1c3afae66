"""Disk and CPU for each kept job. Run it with each release's Python, alternately.

    RELEASED/bin/python job_size.py record JOBS_FILE    # runs a node for 40 s, and saves its jobs
    python job_size.py measure JOBS_FILE [ANSWERS.jsonl.gz]

`measure` packs those jobs, applies them to a ledger, stores them in an archive and reads them back.
The simulator's text repeats itself more than people's does. With a file of recorded answers, each
job gets a question from it, and its steps get different models' answers, at their own lengths.
"""

import gzip
import json
import os
import random
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, contextmanager
from itertools import cycle
from pathlib import Path

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Cluster
from keelhaul.jobs import history, packing
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Accepted, StepDone
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.result import StepResult
from keelhaul.sim.load.run import run_load
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul.storage.archive import Archive

Jobs = list[tuple[JobRequest, list[StepResult]]]
CPU_S = Counter()


def record(path):
    spec = PoolSpec.sized(60, servers_per_process=30, speed=4)
    with tempfile.TemporaryDirectory() as folder:
        with staged(Path(folder), spec, 1, cluster=Cluster(workers=1)) as stage:
            run_load(stage.plan(jobs_per_s=spec.jobs_per_s(0.7), duration_s=25))
            time.sleep(6)
        with closing(Archive(next(Path(folder).rglob("archive")))) as archive:
            rows, after = [], 0
            while (page := archive.page(0, after, 1 << 30))[0]:
                rows, after = rows + page[0], page[1]
    jobs = [history.JobState.from_history(history.history_of(row)) for row in rows]
    path.write_bytes(msgspec.json.encode([(job.request, job.progress.results) for job in jobs]))


def with_real_text(jobs, answers):
    questions = [json.loads(line) for line in gzip.decompress(answers.read_bytes()).splitlines()]
    random.Random(1).shuffle(questions)
    for (request, results), question in zip(jobs, cycle(questions)):
        # No answer is used twice in a job, since it would then cost nothing.
        texts = dict.fromkeys(output["text"] for output in question["outputs"].values())
        results = [replace(r, output=text) for r, text in zip(results, texts, strict=False)]
        steps = request.steps[: len(results)]
        yield replace(request, input=question["prompt"], steps=steps), results


@contextmanager
def timed(name):
    started = time.thread_time()
    yield
    CPU_S[name] += time.thread_time() - started


def records_of(request, results):
    key_hash, nonce = os.urandom(16), os.urandom(4).hex()
    job_id, body = f"job_{key_hash.hex()}{nonce}", packing.pack_request(request)
    limits = (900.0, request.deadline_s or 60.0)
    yield Accepted(key_hash, job_id, request.tenant, time.time(), body, *limits)
    for step, result in enumerate(results):
        names = (nonce, random.getrandbits(48))
        yield StepDone(
            key_hash, step, step + 1 == len(results), packing.pack_result(result), *names
        )


def measure(path, answers=None):
    jobs = [job for job in msgspec.json.decode(path.read_bytes(), type=Jobs) if job[1]]
    jobs = list(with_real_text(jobs, answers)) if answers else jobs
    with timed("authors"):
        records = [record for job in jobs for record in records_of(*job)]
    leader, replica, entries = Ledger(), Ledger(), []
    with timed("leader"):
        for index, record in enumerate(records, 1):
            new_entry = leader.new_entry
            entries.append(new_entry(13, 86_400 + time.monotonic(), record))
            leader.apply(index, entries[-1])
    with timed("each replica"):
        for index, entry in enumerate(entries, 1):
            replica.apply(index, entry)
    rows = replica.rows_since(0)
    with tempfile.TemporaryDirectory() as folder, closing(Archive(Path(folder))) as archive:
        with timed("each replica"):
            for start in range(0, len(rows), 1000):
                run = (0, batch := rows[start : start + 1000], batch[-1].index)
                archive.store([RowRange(*run)])
        archive.seal()
        paths = Path(folder).glob("*/*")
        disk_bytes = sum(path.stat().st_size for path in paths)
    with timed("a read"):
        states = [history.JobState.from_history(history.history_of(row)) for row in rows]
    if [(state.request, list(state.progress.results)) for state in states] != jobs:
        sys.exit("a job came back changed")
    text = sum(len(request.input) + sum(len(r.output) for r in rs) for request, rs in jobs)
    print(
        f"{len(jobs)} jobs of {len(records) / len(jobs) - 1:.1f} steps and {text // len(jobs)} "
        f"characters: {disk_bytes // len(jobs)} bytes on disk, "
        f"{len(msgspec.msgpack.encode(entries)) // len(jobs)} in the log; µs a job:",
        ", ".join(f"{name} {1e6 * cpu_s / len(jobs):.0f}" for name, cpu_s in CPU_S.items()),
    )


if __name__ == "__main__":
    {"record": record, "measure": measure}[sys.argv[1]](*map(Path, sys.argv[2:]))
