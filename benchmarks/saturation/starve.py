"""`keelhaul chaos` with its nodes confined to some cores, and its clients and servers to the rest.

python benchmarks/saturation/starve.py 2,3 --scenario soak --nodes 12 --workers 1 --out run
"""

import os
import sys

from keelhaul.local import cluster
from keelhaul.local.processes import Child
from keelhaul_chaos.command import command

if __name__ == "__main__":
    cores = sys.argv.pop(1)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(map(int, cores.split(","))))
    cluster.Child = lambda argv, **options: Child(["taskset", "-c", cores, *argv], **options)
    command()
