from unittest.mock import Mock

import pytest

from keelhaul.disk.group_commit import GroupCommit


@pytest.mark.parametrize(
    ("is_slow", "short_of_space", "age_s", "compacts"),
    [
        (False, False, 130, True),
        (True, False, 130, False),
        (True, True, 130, True),
        (True, False, 2000, True),
    ],
)
async def test_compaction_waits_for_slow_disks_but_not_for_ever(
    is_slow, short_of_space, age_s, compacts
):
    replica = Mock(has_slow_disks=is_slow, me=0, detector=Mock(peers={0: None}))
    commits = GroupCommit(replica, Mock(segment_bytes=0), Mock(), Mock(), Mock())
    commits.compact_if_due(commits._loop.time() + age_s, short_of_space=short_of_space)
    assert replica.compact.called == compacts
    await commits.close()
