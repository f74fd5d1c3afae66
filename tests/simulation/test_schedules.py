"""The quick set. `python -m simulation` runs the rest."""

import itertools
import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from random import Random

import pytest

from simulation import checks, clients
from simulation.cluster import Cluster
from simulation.planted import BUGS, hunt, planted
from simulation.records import RecordWorkload
from simulation.schedule import run_schedule
from simulation.tuning import Setup, draw_setup


@pytest.mark.parametrize(
    ("workload", "size", "count"),
    [
        ("records", 1, 33),
        ("records", 2, 33),
        ("records", 3, 132),
        ("records", 4, 28),
        ("records", 5, 44),
        ("records", 12, 5),
        ("changes", 1, 22),
        ("changes", 3, 44),
        ("restores", 1, 15),
        ("restores", 3, 40),
        ("restores", 5, 10),
        ("links", 5, 8),
        ("late", 3, 5),
        ("partitions", 1, 3),
        ("partitions", 3, 4),
        ("jobs", 1, 11),
        ("jobs", 3, 44),
        ("jobs", 5, 11),
        ("agents", 1, 11),
        ("agents", 3, 33),
        ("chats", 3, 80),
        ("handovers", 3, 20),
        ("searches", 3, 20),
        ("resumes", 3, 40),
        ("graphs", 1, 6),
        ("graphs", 3, 20),
        ("tools", 1, 16),
        ("tools", 3, 16),
        ("sessions", 3, 10),
        ("turns", 3, 50),
        ("production", 1, 6),
        ("production", 3, 28),
    ],
)
def test_seeded_schedules_keep_every_property(workload, size, count):
    counters = Counter()
    for seed in range(count):
        print(f"python -m simulation replay {size} {seed} --workload {workload}")
        counters.update(run_schedule(size, seed, workload).counters)
    assert counters["commits"] > 10 * count
    assert workload not in ("agents", "graphs") or counters["drafts read"] > count
    assert workload != "graphs" or counters["steps committed out of order"] > count
    if workload == "handovers":
        assert counters["steps handed over"] > count
        assert counters["chats whole"] > 4 * counters["chats superseded"]
    assert workload != "searches" or counters["searches that found a server"] > count / 5
    if workload == "resumes":
        assert counters["stems from a copy"]
        assert counters["chats whole"] > 3 * counters["chats superseded"]
    if workload == "chats":
        assert counters["continued steps committed"] > count / 5
        assert counters["stems from another executor"] > count / 10
        assert counters["chats whole"] > 10 * counters["chats superseded"]
    assert workload != "tools" or counters["waits for results"] > count
    if workload == "turns":
        for name in "turns that share", "turns that fork", "parts deleted", "inputs read":
            assert counters[name] > count / 3, name
        assert counters["turns sent in part"] > counters["turns sent again whole"] > 0
        assert counters["turns that share with an earlier leader's"]
        assert counters["short offers taken"]
        assert counters["jobs unshared"] and counters["inputs read by a new leader"]
    if workload == "sessions":
        assert counters["calls that follow another"] > count
        for cause in "the last call", "the deadline", "idling":
            assert counters[f"sessions begun: after {cause}"], cause


def test_a_gap_that_no_log_knows_to_be_committed_is_filled():
    assert run_schedule(3, 274, "graphs").counters["commits"]


def test_a_lone_node_that_lost_its_archive_does_not_go_on():
    random = Random(1)
    cluster = Cluster(replace(draw_setup(random, 1), requests_per_s=30), random, RecordWorkload)
    (node,) = cluster.nodes
    with closing(cluster):
        cluster.timeline.run(30)
        cluster.empty_archive(node)
        assert node.disk.lacks_rows
        cluster.start(node)
        cluster.timeline.run(10)
        assert not node.process.replica.up


@pytest.mark.parametrize("workload", ["records", "jobs"])
def test_a_seed_replays_exactly_in_another_process(workload):
    def replay(hash_seed):
        return subprocess.run(
            [sys.executable, "-m", "simulation", "replay", "3", "7", "--workload", workload],
            cwd=Path(__file__).parents[1],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout

    trace = replay("1")
    assert "election" in trace
    assert replay("2") == trace


@pytest.mark.parametrize(
    ("bug", "rule"),
    [
        ("no recovery", "commits are on a majority"),
        ("one copy of an ended job is enough", "ended jobs are on enough disks"),
        ("a recovery keeps jobs that have ended", "a job ends once"),
        ("a late request ignores a deletion", "a late request brings no erased job back"),
        ("an item sees the items before it", "a step sees only committed outputs"),
        ("the last outputs do not wait for one another", "jobs run whole"),
        ("a session forgets its proposed calls", "a call has its place in its session"),
        ("a running call is idle", "a call has its place in its session"),
        (
            "a watcher takes text after its report",
            "a continued text holds all that its client was sent",
        ),
        ("ack before fsync", "commits are on a majority"),
        ("a clock outlives its term", "the shard clock is never early"),
        ("a half-connected node stays", "a half-connected node holds no shard"),
    ],
)
def test_a_planted_bug_is_caught(bug, rule, monkeypatch):
    # A prompt request would often show an ignored deletion before a late one could.
    def require(holds, name, *details):
        checks.require(holds or name == "a deleted key says so", name, *details)

    monkeypatch.setattr(clients, "require", require)
    _, broken = hunt(bug, most_seeds=1000)
    assert broken == rule


@pytest.mark.parametrize("name", BUGS)
def test_every_planted_bug_still_fits_the_code(name):
    with planted(BUGS[name]):
        pass


def test_a_planned_restart_needs_no_operator_though_its_witness_seemed_dead():
    run_schedule(3, 2804, "records")


def test_a_leader_is_checked_before_its_first_write():
    """T25. Its slow disk gathers entries, while its followers may save and commit them."""
    cluster = Cluster(Setup(3, shards=1, partitions=1, fsync_s=0.6), Random(0), RecordWorkload)
    gathering = 0
    with closing(cluster):
        for _ in range(10):
            cluster.timeline.run(15)
            (old,), elections = cluster.leaders(0), cluster.counters["election"]
            cluster.kill(old.node)
            assert cluster.timeline.run_until(lambda: cluster.leaders(0), 30, step_s=0.005)
            assert cluster.counters["election"] > elections
            (new,) = cluster.leaders(0)
            gathering += new.replica._writes._is_gathering
            cluster.start(old.node)
    assert gathering


def test_a_schedule_does_not_depend_on_the_real_clock(monkeypatch):
    """T31. On crowded cores, that runs faster than the simulated one."""
    with monkeypatch.context() as patched:
        patched.setattr(time, "time", itertools.count(time.time(), 1).__next__)
        run_schedule(3, 199, "sessions")


def test_a_row_keeps_the_number_that_its_call_was_committed_with():
    """In this schedule, one call of a session overtakes another that is being offered."""
    run_schedule(3, 162, "sessions")
