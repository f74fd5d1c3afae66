import asyncio
import os
import threading
from unittest.mock import Mock

from keelhaul.disk.group_commit import GroupCommit
from keelhaul.storage.log import WriteAheadLog


async def test_appends_go_on_while_a_compaction_waits_for_its_syncs(tmp_path, monkeypatch):
    log = WriteAheadLog(tmp_path)
    list(log.replay())
    log.append(b"first")
    is_syncing, may_finish, fsync = threading.Event(), threading.Event(), os.fsync

    def held_fsync(descriptor):
        is_syncing.set()
        assert may_finish.wait(30)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", held_fsync)
    compacts = asyncio.Event()
    replica = Mock(me=0, others=[], compact=compacts.set)
    replica.shards = []
    commits = GroupCommit(replica, log, Mock(), Mock(), Mock())
    commits.compact_if_due(asyncio.get_running_loop().time() + 130, short_of_space=False)
    assert await asyncio.to_thread(is_syncing.wait, 30)
    log.append(b"second")
    assert not compacts.is_set()

    may_finish.set()
    await compacts.wait()
    is_syncing.clear()
    log.roll()
    log.append(b"checkpoint")
    assert not is_syncing.is_set()
    await commits.close()
