import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest
from click.testing import CliRunner

from keelhaul.sim.servers.record import Exchange
from keelhaul_bench.cluster.command import command
from keelhaul_bench.cluster.phases import split
from keelhaul_bench.cluster.process_time import watch


def seen(step, started, ended, outcome="stop"):
    return Exchange("url", "small", started, ended, outcome, "ab", ["x"] * step, "i", "d")


def test_the_phases_add_up_to_the_jobs_time():
    late_answer = seen(1, 9, 30)
    requests = [seen(2, 12.25, 14), seen(0, 1, 4), seen(0, 5, 7), seen(1, 7.5, 12), late_answer]
    job = split(requests, due_at=0, told_at=14.125)
    assert job.seconds == {
        "to first request": 1,
        "first attempts": 3 + 4.5 + 1.75,
        "second attempts": 3,
        "between steps": 0.5 + 0.25,
        "notice": 0.125,
    }
    assert (job.whole_s, job.unserved_s, job.least_s) == (14.125, 1, 2 + 4.5 + 1.75)


@pytest.mark.parametrize(("closed_at", "notice_s"), [(8.5, 0.5), (9.5, 0)])
def test_a_second_attempt_that_was_given_up_is_not_counted_as_notice(closed_at, notice_s):
    job = split([seen(0, 0, 2), seen(0, 2, closed_at, "closed")], due_at=0, told_at=9)
    assert job.seconds["notice"] == notice_s
    assert job.seconds["second attempts"] == 7 - notice_s


@pytest.mark.skipif(sys.platform != "linux", reason="It reads /proc.")
def test_a_spinning_process_is_told_from_a_sleeping_one():
    with ExitStack() as stack:
        processes = []
        for then in "while True: pass", "input()":
            argv = [sys.executable, "-uc", f"print()\n{then}"]
            child = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(child)
            stack.callback(child.kill)
            child.stdout.readline()
            processes.append(psutil.Process(child.pid))
        while processes[1].status() != psutil.STATUS_SLEEPING:
            pass
        (*_, spinner_idle), (*sleeper_rest, sleeper_idle) = watch(processes, 0.1).values()
    assert spinner_idle == 0
    assert sleeper_idle > sum(sleeper_rest)


@pytest.mark.parametrize("options", ["idle --breakdown", "--breakdown --json"])
def test_a_breakdown_that_cannot_be_made_is_refused_at_once(options):
    result = CliRunner().invoke(command, options.split())
    assert result.exit_code == 2 and "--breakdown" in result.output
