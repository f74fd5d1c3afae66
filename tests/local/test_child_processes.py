import signal
import sys
import time

import psutil
import pytest
from support.local_cluster import eventually

from keelhaul.local.processes import Child, StartError
from keelhaul.local.usage import usage_by_group

PARENT = """
import time
from keelhaul.local.processes import Child
from keelhaul.local.usage import usage_by_group
child = Child(["sh", "-c", "sleep 100 & sleep 100 & wait"])
while usage_by_group([child.pid])[child.pid].processes < 3:
    time.sleep(0.01)
child.pause()
print(child.pid, flush=True)
time.sleep(100)
"""


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_paused_child_and_its_children_end_with_a_killed_parent(tmp_path):
    parent = Child([sys.executable, "-c", PARENT], log=tmp_path / "log")
    child = psutil.Process(int(eventually(lambda: parent.last_output().strip())))
    family = [child, *child.children()]
    assert len(family) == 3
    parent.kill()
    assert eventually(lambda: all(map(has_ended, family)))


def test_stop_kills_what_ignores_sigterm(tmp_path):
    child = Child(["sh", "-c", "trap '' TERM; echo ready; sleep 100"], log=tmp_path / "log")
    eventually(lambda: "ready" in child.last_output())
    assert child.stop(timeout_s=0.1) == -signal.SIGKILL


def test_an_early_end_is_reported_with_the_output(tmp_path):
    child = Child(["sh", "-c", "echo $WHY; exit 3"], log=tmp_path / "log", env={"WHY": "no disk"})
    with pytest.raises(StartError, match=r"It ended with code 3\.\nno disk"):
        child.wait_until(lambda: False, "It", time.monotonic() + 30)


def test_usage_counts_the_whole_group():
    spin = "import time\nwhile time.process_time() < 0.2: pass\ntime.sleep(100)"
    child = Child(["sh", "-c", '"$0" -c "$1" & wait', sys.executable, spin])
    assert eventually(lambda: usage_by_group([child.pid])[child.pid].cpu_s > 0.15)
    child.kill()
