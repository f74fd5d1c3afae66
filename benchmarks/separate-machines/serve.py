"""serve.py POOL_JSON PART [RECORDS]: runs one host's servers, in a process for each core but one.

PART counts the pool's hosts from 0. RECORDS is a folder that gets a line for each request.
"""

import math
import os
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace

from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.servers.supervisor import supervise


def main(path, part, records=None):
    spec = msgspec.json.decode(Path(path).read_bytes(), type=PoolSpec)
    spec = replace(spec, part=int(part), record_dir=records)
    processes = max(1, len(os.sched_getaffinity(0)) - 1)
    supervise(replace(spec, servers_per_process=math.ceil(len(spec.placements_here()) / processes)))


if __name__ == "__main__":
    main(*sys.argv[1:])
