"""watch.py DATA: prints what this machine has used so far, as a JSON line every 5 s."""

import json
import shutil
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil


def waited_s(pid):
    """How long the process's main thread was ready to run but had no core."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9


def tcp_segments():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    counts = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return {"sent": int(counts["OutSegs"]), "resent": int(counts["RetransSegs"])}


def loop_ms():
    """The CPU time of a fixed loop, since like machines differ in speed."""
    before = time.thread_time()
    sum(number * number for number in range(100_000))
    return 1000 * (time.thread_time() - before)


while True:
    ours, waited, others, resident = {}, {}, Counter(), 0
    for process in psutil.process_iter(["name", "cmdline", "cpu_times", "memory_info"]):
        info = process.info
        if not info["cpu_times"] or not info["memory_info"]:
            continue
        cpu_s = info["cpu_times"].user + info["cpu_times"].system
        words = (Path(word).name for word in info["cmdline"] or ())
        if any(word.startswith(("keelhaul", "--multiproc")) for word in words):
            with suppress(OSError):
                waited[process.pid] = round(waited_s(process.pid), 2)
                ours[process.pid] = round(cpu_s, 2)
                resident += info["memory_info"].rss
        else:
            others[info["name"]] += cpu_s
    reading = {
        "at": time.time(),
        "machine": psutil.cpu_times()._asdict(),
        "loop_ms": loop_ms(),
        "ours": ours,
        "waited": waited,
        "others": dict(others.most_common(4)),
        "resident": resident,
        "stored": shutil.disk_usage(sys.argv[1]).used,
        "written": {
            name: (disk.write_bytes, disk.write_count)
            for name, disk in psutil.disk_io_counters(perdisk=True).items()
            if disk.write_count
        },
        "network": {name: nic[:4] for name, nic in psutil.net_io_counters(pernic=True).items()},
        "segments": tcp_segments(),
    }
    print(json.dumps(reading), flush=True)
    time.sleep(5)
