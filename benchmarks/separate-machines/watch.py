"""watch.py DATA [POOL_URL]: prints what this machine has used so far, as a JSON line every 5 s.

POOL_URL is the control URL of the simulated servers that run here.
"""

import json
import os
import shutil
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil

from keelhaul.sim.servers.control import ControlError, PoolControl


def kind_of(words):
    """Which of our programs has this command line, if any."""
    names = [Path(word).name for word in words]
    if "serve.py" in names[:3]:
        return "servers"
    if "keelhaul.sim.load.worker" in names:
        return "clients"
    if "--config" in names and any(name.startswith("keelhaul") for name in names):
        return "node" if "--data" in names else "runner"
    return None


def processes():
    """By pid: each one's kind, its seconds of CPU in user and kernel mode, and its resident MiB.

    Also how long its main thread was ready to run but had no core. Only processes on our own
    cores count, so that a trial on a shared machine leaves others alone.
    """
    ours, others, cores = {}, Counter(), os.sched_getaffinity(0)
    for process in psutil.process_iter():
        with suppress(OSError, psutil.Error):
            user, system = process.cpu_times()[:2]
            if (kind := kind_of(process.cmdline())) and cores >= set(process.cpu_affinity()):
                waited = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
                resident = process.memory_info().rss >> 20
                ours[process.pid] = kind, user, system, round(waited, 2), resident
            elif user + system >= 1:
                others[process.name()] += round(user + system, 2)
    return ours, others


def tcp():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    counts = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return {name: int(counts[name]) for name in ("OutSegs", "RetransSegs", "CurrEstab")}


def loop_ms():
    """The CPU time of a fixed loop, since like machines differ in speed."""
    before = time.thread_time()
    sum(number * number for number in range(100_000))
    return round(1000 * (time.thread_time() - before), 2)


def served(url):
    total = Counter()
    with suppress(ControlError):
        for counters in PoolControl(url).counters().values():
            total.update(msgspec.structs.asdict(counters))
    return total


def main(data, pool_url=None):
    while True:
        at, (ours, others) = time.time(), processes()
        disks = psutil.disk_io_counters(perdisk=True).values()
        nics = [nic for name, nic in psutil.net_io_counters(pernic=True).items() if name != "lo"]
        reading = {
            "at": at,
            "machine": psutil.cpu_times()._asdict(),
            "ours": ours,
            "others": others,
            "loop_ms": loop_ms(),
            "stored": shutil.disk_usage(data).used,
            "written": max((disk.write_bytes for disk in disks), default=0),
            # A tunnel's bytes show on two interfaces, so these are the busiest one's.
            "sent": max((nic.bytes_sent for nic in nics), default=0),
            "received": max((nic.bytes_recv for nic in nics), default=0),
            "tcp": tcp(),
            "served": served(pool_url) if pool_url else {},
        }
        print(json.dumps(reading), flush=True)
        time.sleep(5 - time.time() % 5)


if __name__ == "__main__":
    main(*sys.argv[1:])
