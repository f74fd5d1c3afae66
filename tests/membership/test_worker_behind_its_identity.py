"""A worker opens a partition while its node's identity has more of them than it has heard of."""

import sys

from support.machines import machines_in

# Only a race leaves a worker behind. So this one begins with the count from before the growth, and
# gets the news late, as one may that does not keep the first partition.
BEHIND = """
import asyncio

from keelhaul.cli import main
from keelhaul.membership.generations import Generations
from keelhaul.runtime.node_process import NodeProcess
from keelhaul.runtime.uplink import Uplink

async def join(self, join=NodeProcess.join):
    layout, _ = await join(self)
    return layout, Generations((1,), 1)

def hear_late(*arguments, hear=Uplink._hear_members):
    asyncio.get_running_loop().call_later(1, hear, *arguments)

NodeProcess.join, Uplink._hear_members = join, hear_late
main()
"""


def test_a_worker_that_missed_a_growth_asks_the_new_partition_about_old_disks(tmp_path):
    with machines_in(tmp_path, 2) as m:
        m.repartition(2, "n1")
        jobs = m.completed("n1", 8)
        m.kill(*m.founders)
        m.start("n1", command=[sys.executable, "-c", BEHIND])
        m.start("n2")
        m.wait_ready(*m.founders, timeout_s=30)
        assert {m.call("n1", f"/v1/jobs/{job['id']}")[0] for job in jobs.values()} == {200}
