"""watch.py DATA: prints what this machine has used so far, as a JSON line every 5 s."""

import json
import shutil
import sys
import time
from collections import Counter

import psutil

while True:
    ours, others, resident = {}, Counter(), 0
    for process in psutil.process_iter(["name", "cmdline", "cpu_times", "memory_info"]):
        info = process.info
        if not info["cpu_times"] or not info["memory_info"]:
            continue
        cpu_s = info["cpu_times"].user + info["cpu_times"].system
        if any(word.startswith("keelhaul") for word in info["cmdline"] or ()):
            ours[process.pid] = round(cpu_s, 2)
            resident += info["memory_info"].rss
        else:
            others[info["name"]] += cpu_s
    reading = {
        "at": time.time(),
        "machine": psutil.cpu_times()._asdict(),
        "ours": ours,
        "others": dict(others.most_common(4)),
        "resident": resident,
        "stored": shutil.disk_usage(sys.argv[1]).used,
        "written": {
            name: (disk.write_bytes, disk.write_count)
            for name, disk in psutil.disk_io_counters(perdisk=True).items()
            if disk.write_count
        },
        "network": {name: nic[:4] for name, nic in psutil.net_io_counters(pernic=True).items()},
    }
    print(json.dumps(reading), flush=True)
    time.sleep(5)
