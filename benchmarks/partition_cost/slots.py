"""The dealer's CPU for assigning slots while its servers keep failing and recovering.

    python benchmarks/partition_cost/slots.py

Twenty servers change each second, on a virtual clock.
"""

import random
import time

from keelhaul.config.schema import Model
from keelhaul.leader.executors import Executors
from keelhaul.leader.protocol import Attach, Profile, Status
from keelhaul.telemetry.counters import Counters

TICK_S, TICKS = 0.05, 100


def share_of_a_core(runners, servers):
    urls = [f"http://10.0.{n // 256}.{n % 256}/v1" for n in range(servers)]
    executors, draw = Executors(0, 1, Counters(), lambda _: None), random.Random(1)
    executors.configure([Model(f"m{n}", tuple(urls[n::3]), slots=16) for n in range(3)])
    executors.lead(0.0, 1)
    for n in range(-runners, 0):
        executors.connected(n)
        profile, status = Profile(str(n), 0, is_runner=True), Status(reaches_servers=True)
        executors.attach(0.0, n, Attach(1, profile, status, {}, [], False, process=-n))
    executors.hear_roster(0.0, executors.review(0.0))
    began = time.process_time()
    executors.review(0.0)
    first_s, down = time.process_time() - began, set(draw.sample(urls, servers // 10))
    spent_s = 0.0
    for tick in range(1, TICKS + 1):
        now = tick * TICK_S
        down ^= {draw.choice(urls)}
        for each in executors.attached.values():
            own = [url for url in each.slots if url in down]
            each.heard_at = now
            if own != each.status.down or each.version != each.status.version or tick % 10 == 0:
                began = time.process_time()
                executors.hear(each, Status(each.version, own, reaches_servers=True, echo=now))
                executors.review(now)
                # The first tick brings all the news so far.
                spent_s += (time.process_time() - began) * (tick > 1)
        began = time.process_time()
        executors.tick(now)
        executors.review(now)
        spent_s += time.process_time() - began
    assert sum(sum(each.slots.values()) for each in executors.dealer.holders) == 16 * servers
    return first_s, spent_s / (TICKS * TICK_S)


if __name__ == "__main__":
    for size in (8, 600), (80, 6000), (160, 20_000):
        first_s, share = share_of_a_core(*size)
        print(f"{size[0]} runners, {size[1]} servers: {first_s * 1e3:.0f} ms, then {share:.1%}")
