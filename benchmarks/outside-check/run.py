"""Runs a cluster under load and faults, and checks the record. See README.md."""

import argparse
import asyncio
import functools
import json
import random
import re
import shutil
import signal
import sys
import tempfile
import time
import traceback
from pathlib import Path

import checks
import disks
from bad_disks import DISKS
from bucket import Bucket
from clients import Clients
from cluster import Cluster
from faults import Faults
from load import Load

FAULTS = (
    "kill,kill-server,pause,stop,cut,kill-worker,pause-server,wipe,mute,repartition,"
    "pause-worker,deafen,restore,cut-link,kill-all,lose-server,hang-server"
)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    option = parser.add_argument
    option("--out", type=Path, help="a new folder for the record, the logs and the nodes' data")
    option("--recheck", action="store_true", help="only check the record in --out again")
    option(
        "--keelhaul", default=str(Path(sys.executable).with_name("keelhaul")), help="the program"
    )
    option("--upgrade-from", help="an earlier release's program, to run until the fault `upgrade`")
    option("--port", type=int, default=18000, help="the first of 200 ports")
    option("--seed", type=int, default=1, help="of the load and the faults, but not their timing")
    option("--faults", default=FAULTS, help="methods of faults.py in order; a+b is both at once")
    option("--disks", choices=DISKS, default="plain", help="which faults the disks can have")
    option("--gap", type=float, default=6, help="seconds of load before and after each fault")
    option("--settle", type=float, default=0, help="seconds to wait before the disks are searched")
    option("--recover", action="store_true", help="then recover from backups, and read all again")
    option("--empty", action="store_true", help="then delete every job, and search the disks again")
    option("--bucket", action="store_true", help="move ended jobs to a bucket after 20 s")
    option("--retention", type=int, default=86400, help="the cluster's retention_s")
    option("--budget", type=float, default=8.0, help="the paid model's; a call costs about 0.12")
    option("--breaks", type=float, default=0.0, help="the share of replies that servers break off")
    option(
        "--drops", type=float, default=0.02, help="the chance to cut a resumable stream at a line"
    )
    option("--think-s", type=float, default=1.0, help="an agent's longest pause between turns")
    counts = {"nodes": 3, "runners": 1, "workers": 2, "partitions": 2, "models": 1, "servers": 5}
    counts |= {"slots": 8, "agents": 10, "turns": 20, "streams": 8, "jobs": 3, "words": 250}
    for name, default in counts.items():
        option(f"--{name}", type=int, default=default, help="how many")
    return parser.parse_args()


async def in_batches(action, jobs):
    for start in range(0, len(jobs), 8):
        await asyncio.gather(*map(action, jobs[start : start + 8]))


class Run:
    def __init__(self, options, record):
        self.options, self.record = options, record
        self.cluster, self.bucket = Cluster(options), Bucket()
        self.clients = Clients(self.cluster, record, random.Random(options.seed))
        self.faults = Faults(self.cluster, record, random.Random(options.seed))
        self.load = Load(self.clients, options)

    async def run(self):
        options = self.options
        await self.bucket.start(options.port + 19)
        await self.cluster.start_all()
        async with asyncio.TaskGroup() as group:
            group.create_task(self.load.run())
            for name in filter(None, options.faults.split(",")):
                await asyncio.sleep(options.gap)
                await asyncio.gather(*map(self.faults.run, name.split("+")))
            await asyncio.sleep(options.gap)
            self.load.is_over = True
        await self.wait_for_the_last_jobs()
        await asyncio.sleep(6)
        self.record("pool", **(await self.clients.surely("operator", "GET", "/v1/pool"))[0])
        self.record("usage", **(await self.clients.surely("operator", "GET", "/v1/usage"))[0])
        await self.audit()
        if options.settle:
            await self.search(options.settle)
            await self.audit()
        if options.recover:
            began = time.time()
            await self.faults.recover()
            self.record("fault", name="recover", target="", began=began)
            await self.audit()
        if options.empty:
            await self.delete_all()
            await self.search(checks.ERASED_S + 1, is_emptied=True)

    async def wait_for_the_last_jobs(self):
        for _ in range(90):
            paths = [f"/v1/jobs?status={status}" for status in ("accepted", "in_progress")]
            if not any([await self.clients.pages(path, None) for path in paths]):
                return
            await asyncio.sleep(1)

    async def audit(self):
        """Reads every job, with its request, at every node."""
        print(f"{time.strftime('%X')} reading every job", flush=True)
        await asyncio.gather(*map(self.audit_at, self.cluster.nodes))

    async def audit_at(self, node):
        jobs = set(self.load.jobs)
        for path in checks.LISTS:
            began, listed = time.time(), await self.clients.pages(path, node)
            self.record("listing", path=path, machine=node, began=began, jobs=listed)
            jobs.update(listed)
        path = "/v1/report?by=tenant"
        report, _ = await self.clients.surely("operator", "GET", path, machine=node)
        self.record("report", machine=node, **report)
        read = functools.partial(self.clients.read, "operator", machine=node, audit=True)
        await in_batches(lambda job: read(job, "?include=request"), list(jobs))

    async def delete_all(self):
        jobs = await self.clients.pages("/v1/jobs?limit=500", None)
        self.clients.random.shuffle(jobs)
        await in_batches(functools.partial(self.clients.delete, "operator"), jobs)

    async def search(self, after_s, *, is_emptied=False):
        print(f"{time.strftime('%X')} searching the disks in {after_s} s", flush=True)
        await asyncio.sleep(after_s)
        self.record("bucket", row_bytes=self.bucket.row_bytes(), is_emptied=is_emptied)
        for node in self.cluster.nodes:
            began = time.time()
            files = await asyncio.to_thread(disks.marks_by_file, self.cluster.data(node))
            self.record("disk", node=node, began=began, files=files)

    def read_logs(self):
        for log in self.options.out.glob("[nr][0-9].log"):
            for line in log.read_text().splitlines():
                leaks = bool(re.search(r"u[0-9a-f]{60}|outside-check-key", line))
                if leaks or re.search(r'"level":"error"|Traceback', line):
                    self.record("logged", machine=log.stem, line=line[-600:], leaks=leaks)


async def make_record(options):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    with (options.out / "clients.jsonl").open("x", buffering=1) as file:

        def record(kind, **fields):
            print(json.dumps({**fields, "kind": kind, "at": time.time()}, default=str), file=file)

        record("options", **vars(options))
        run = Run(options, record)
        try:
            await run.run()
        except Exception:
            record("aborted", error=traceback.format_exc())
        finally:
            run.cluster.kill_all()
            run.read_logs()
            await run.clients.http.close()
            shutil.rmtree(options.out / "backups", ignore_errors=True)


def read_record(folder):
    lines = [line for file in folder.glob("*.jsonl") for line in file.read_text().splitlines()]
    return list(map(json.loads, lines))


def main():
    options = parse_options()
    options.out = (options.out or Path(tempfile.mkdtemp(prefix="outside-check-"))).resolve()
    if not options.recheck:
        (options.out / "disks").mkdir(parents=True)
        asyncio.run(make_record(options))
    events = read_record(options.out)
    print(json.dumps(checks.figures(events)))
    for name, found in (breaches := checks.breaches(events)).items():
        print(f"BROKEN, {len(found)} times: {name.replace('_', ' ')}", *found[:5], sep="\n    ")
    print(f"{len(breaches)} of {len(checks.CHECKS)} checks failed. The record is in {options.out}.")
    sys.exit(bool(breaches))


if __name__ == "__main__":
    main()
