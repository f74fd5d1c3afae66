"""A plan for 600 servers beside what then happens, and the time of one for 6,000.

python benchmarks/planning/large_pools.py
"""

import asyncio
import gc
import time
from concurrent.futures import ProcessPoolExecutor

import msgspec
from msgspec.structs import replace

from keelhaul.planning.process import plan_in_a_process
from keelhaul_bench.planning import Setting

BEFORE = Setting("quillmark", (360, 180, 60), 400, 0.5)
AFTER = Setting("quillmark", (300, 150, 80), 600, 0.5)

if __name__ == "__main__":
    gc.disable()
    with ProcessPoolExecutor(1) as other:
        measured, traffic = other.submit(AFTER.measure, 40), BEFORE.traffic(75)
        for times in 1, 10:
            models = [
                replace(m, servers=times * m.servers, mean_servers=times * m.servers)
                for m in traffic.models
            ]
            recent = replace(traffic, accepted=times * traffic.accepted, models=models)
            servers = {m.name: times * n for m, n in zip(models, AFTER.servers, strict=True)}
            began = time.monotonic()
            plan = asyncio.run(plan_in_a_process(msgspec.json.encode(recent), servers, 1.5))
            print(f"{600 * times} servers, in {time.monotonic() - began:.0f} s: {plan}", flush=True)
        print(measured.result())
