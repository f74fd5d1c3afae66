"""One node's backup is enough, and only a copy that is damaged is refused.

docs/storage.md lets the node be stopped, and says that "a write that a crash cut short ... was
never confirmed, and is dropped". Here the power fails within the first batch of a new segment.
"""

import base64
import os
import time

from support.power_loss import Disk, TracedMachines, read_trace

from keelhaul.config.schema import Cluster


def within_a_batch(events, *, is_first):
    """The trace up to the second slice of a batch that is, or is not, the first of its segment."""
    slices = []
    for n, event in enumerate(events):
        if event.kind == "write" and event.path.endswith(".journal"):
            if len(slices) > 1 and (events[slices[0]].number == 0) == is_first:
                return events[: slices[1]]
            slices = []
        elif event.kind == "write" and event.path.endswith(".rows"):
            slices.append(n)
    return None


def story(tmp_path, *, is_first):
    # A short retention only makes the second segment begin sooner than after five minutes.
    with TracedMachines(tmp_path, cluster=Cluster(workers=1, retention_s=10)) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        deadline = time.monotonic() + 90
        while not (events := within_a_batch(read_trace(m.trace), is_first=is_first)):
            assert time.monotonic() < deadline, "no such batch was written"
            for _ in range(3):
                m.submit("n1", base64.b64encode(os.urandom(60_000)).decode())
            time.sleep(0.5)
        m.kill("n1")
        Disk().follow(events).lose_power("kept").write_to(m.disks)
        done = m.run("backup", "--data", m.folder("n1"), "--to", m.folder("backup"))
        # The folder is sound.
        m.start("n1")
        m.wait_ready("n1")
        assert done.returncode == 0, f"expected a backup, got: {done.stderr}"


def test_a_node_that_lost_power_in_a_segments_first_batch_can_be_backed_up(tmp_path):
    story(tmp_path, is_first=True)


def test_control_in_a_later_batch(tmp_path):
    story(tmp_path, is_first=False)
