import asyncio
import errno
import os
import threading
import time
from random import Random
from unittest.mock import Mock

import pytest

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.replay import founding_batch
from keelhaul.consensus.replica import Replica
from keelhaul.disk.checkpoints import Checkpoints
from keelhaul.disk.group_commit import GroupCommit
from keelhaul.jobs.full_disks import NEARLY_FULL
from keelhaul.jobs.records import Accepted
from keelhaul.storage import log as log_module
from keelhaul.storage.log import WriteAheadLog


def replica_of(log):
    replica = Replica(Membership.founding("a"), 0, 1, archived={}, random=Random(0))
    replica.load(0.0, list(log.replay()) or [founding_batch(1)], "")
    return replica


@pytest.mark.parametrize(
    ("code", "failure"),
    [(errno.ENOSPC, NEARLY_FULL), (errno.EIO, "The log cannot be written: It failed.")],
)
async def test_commits_go_on_beside_a_checkpoint_that_hangs_and_then_fails(
    tmp_path, monkeypatch, code, failure
):
    replica, now = replica_of(log := WriteAheadLog(tmp_path)), asyncio.get_running_loop().time
    is_writing, may_fail = threading.Event(), threading.Event()

    def hang_and_fail(*_):
        is_writing.set()
        assert may_fail.wait(30)
        raise OSError(code, "It failed")

    def pump():
        commits.advance(now())
        commits.schedule(now())

    async def until(holds):
        async with asyncio.timeout(30):
            while not holds():
                replica.tick(now())
                pump()
                commits.compact_if_due(now(), short_of_space=False)
                await asyncio.sleep(0.01)

    async def commit(key):
        replica.propose(now(), 0, Accepted(key, "job_1", "acme", 0.0, b"{}"))
        await until(lambda: key in replica.shards[0].ledger.live)

    commits = GroupCommit(replica, log, Mock(), Mock(), pump)
    replica.start()
    await until(lambda: replica.serves(0))
    await commit(b"before")
    (first_segment,) = tmp_path.glob("*.segment")
    with monkeypatch.context() as patch:
        patch.setattr(log_module, "write_whole_segment", hang_and_fail)
        commits.compact_if_due(now() + 130, short_of_space=False)
        await until(is_writing.is_set)
    await commit(b"beside")
    may_fail.set()
    await until(lambda: commits.failure == failure)
    await commit(b"after")
    await until(lambda: not commits.failure)
    await commits.close()
    assert not first_segment.exists()
    live = replica_of(log := WriteAheadLog(tmp_path)).shards[0].ledger.live
    log.close()
    assert list(live) == [b"before", b"beside", b"after"]


@pytest.mark.parametrize(("age_s", "is_due"), [(0, False), (130, True)])
async def test_a_restart_does_not_put_the_next_checkpoint_off(tmp_path, age_s, is_due):
    replica_of(log := WriteAheadLog(tmp_path))
    log.close()
    for path in tmp_path.iterdir():
        os.utime(path, (time.time() - age_s,) * 2)
    replica, begun = replica_of(log := WriteAheadLog(tmp_path)), []
    checkpoints = Checkpoints(replica, log, begun.append)
    checkpoints.begin_if_due(asyncio.get_running_loop().time(), short_of_space=False)
    await checkpoints.close()
    log.close()
    assert bool(begun) == is_due
