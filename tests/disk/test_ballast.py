"""The room that is held back is shared between the log and the archive."""

import errno
from contextlib import closing, suppress

from keelhaul.disk.ballast import Ballast


def taken(ballast, wanted_bytes, *, all_of_it):
    before = ballast.size

    def write():
        if before - ballast.size < wanted_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")

    with suppress(OSError):
        ballast.spend_on(write, all_of_it=all_of_it)
    return before - ballast.size


def test_the_archive_can_erase_text_after_the_log_has_taken_its_half(tmp_path):
    with closing(Ballast(tmp_path, 1)) as ballast:
        ballast.grow()
        whole = ballast.size
        taken(ballast, whole // 2, all_of_it=True)
        assert taken(ballast, whole, all_of_it=False) >= whole // 4
        assert taken(ballast, whole, all_of_it=True) >= whole // 8


def test_the_archive_leaves_the_log_its_half(tmp_path):
    with closing(Ballast(tmp_path, 1)) as ballast:
        ballast.grow()
        whole = ballast.size
        assert [taken(ballast, whole, all_of_it=False) for _ in range(2)] == [whole // 2, 0]
