"""profile_busiest.py PREFIX SECONDS RANK...: profiles our processes, of which 0 is the busiest.

It needs py-spy, which samples without pausing them. Each gets a file PREFIX-KIND-PID.txt of folded
stacks. It also prints what each did with its time. `top_functions.py` reads the files.
"""

import subprocess
import sys
import time

import psutil
from watch import processes

from keelhaul_bench.cluster.process_time import watch

SHARES = "computing", "kernel", "waiting for a core", "on disk", "idle"


def main(prefix, seconds, *ranks):
    before = processes()[0]
    time.sleep(2)
    now = processes()[0]
    used = {pid: sum(now[pid][1:3]) - sum(before[pid][1:3]) for pid in now.keys() & before.keys()}
    pids = sorted(used, key=used.get, reverse=True)
    chosen = [psutil.Process(pids[int(rank)]) for rank in ranks if int(rank) < len(pids)]
    spy = ["py-spy", "record", "--nonblocking", "--function", "--format", "raw", "-d", seconds]
    spies = [
        subprocess.Popen(
            [*spy, "--pid", str(each.pid), "-o", f"{prefix}-{now[each.pid][0]}-{each.pid}.txt"],
            stdout=subprocess.DEVNULL,
        )
        for each in chosen
    ]
    for process, shares in watch(chosen, float(seconds)).items():
        figures = (f"{name} {share:.2f}" for name, share in zip(SHARES, shares, strict=True))
        print(f"{prefix}-{now[process.pid][0]}-{process.pid}: {', '.join(figures)}")
    for each in spies:
        each.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
