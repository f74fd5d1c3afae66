"""A whole disk that fails by chance or is slow, and real nodes on such disks."""

import errno
import struct
import time
from contextlib import contextmanager
from functools import partial

from support.machines import Machines
from support.preload import compiled
from support.stored_jobs import compact_logs
from support.waiting import within

from keelhaul.config.schema import Cluster

THREE = ["n1", "n2", "n3"]


class SickDisk:
    """The disk of one node, which must be started with `env`. No stored byte changes."""

    def __init__(self, machines, node):
        self._plan = machines.root / f"plan-{node}"
        self._plan.write_bytes(bytes(128))
        self.env = {
            "LD_PRELOAD": compiled("sick_disk", machines.root),
            "SICK_PLAN": str(self._plan),
            "SICK_ROOT": str(machines.folder(node)),
        }

    def set(
        self, *, reads=0, writes=0, syncs=0, names=0, opens=0, error=errno.EIO,
        sync_s=0, crash_in=0, read_s=0, part="",
    ):  # fmt: skip
        """The first five are the chances that such a call fails."""
        chances = [round(1000 * each) for each in (reads, writes, syncs, names, opens)]
        rest = error, round(1000 * sync_s), crash_in, round(1000 * read_s), part.encode()
        self._write(struct.pack("<10i88s", 1, *chances, *rest))

    def recover(self):
        self._write(bytes(128))

    def _write(self, content):
        with self._plan.open("r+b", buffering=0) as file:
            file.write(content)


def sealed_indexes(machines, node):
    return list(machines.folder(node).glob("worker-*/archive/segments/*.index"))


@contextmanager
def with_a_sealed_segment(folder, nodes=THREE, count=20, partitions=1, while_open=None):
    """Yields the machines, their disks, and jobs by key that are in a sealed segment on each.

    A segment is sealed after five minutes, or when its first job expires. To save the wait, the
    cluster begins with a short retention and an early job. Then the retention is raised to a day.
    """
    cluster = partial(Cluster, workers=1, partitions=partitions)
    with Machines(folder, cluster=cluster(retention_s=20)) as machines:
        disks = {node: SickDisk(machines, node) for node in nodes}
        file = machines.file(nodes)
        for node in nodes:
            machines.start(node, file=file, env=disks[node].env)
        machines.wait_ready(*nodes)
        machines.completed(nodes[0], 10 * partitions - 9, "early")
        time.sleep(14)
        jobs = machines.completed(nodes[0], count)
        if while_open:
            while_open(machines, jobs)
        assert within(
            30, lambda: all(len(sealed_indexes(machines, n)) >= partitions for n in nodes)
        )
        machines.file(nodes, cluster=cluster())
        machines.reload(*nodes)
        # Other work takes the jobs out of the logs, as two minutes would.
        compact_logs(machines, nodes)
        time.sleep(4)
        for node in nodes:
            for job in jobs.values():
                assert machines.call(node, f"/v1/jobs/{job['id']}")[0] == 200
        yield machines, disks, jobs
