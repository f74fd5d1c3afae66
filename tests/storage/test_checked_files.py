import os

import pytest
from support.disk_faults import files_limited_to, flip_bit

from keelhaul.storage import files
from keelhaul.storage.errors import Damaged, FolderInUse


def test_a_file_is_missing_until_written_and_then_private(tmp_path):
    path = tmp_path / "a" / "b" / "identity"
    files.make_private_folder(path.parent)
    assert files.read_checked(path) is None
    files.write_atomically(path, b"")
    assert files.read_checked(path) == b""
    modes = [entry.stat().st_mode & 0o777 for entry in (path, *path.parents[:2])]
    assert modes == [0o600, 0o700, 0o700]


def test_every_flipped_bit_and_every_cut_is_damage(tmp_path):
    path = tmp_path / "identity"
    files.write_atomically(path, b"data")
    size = path.stat().st_size
    for bit in range(size * 8):
        flip_bit(path, *divmod(bit, 8))
        with pytest.raises(Damaged):
            files.read_checked(path)
        flip_bit(path, *divmod(bit, 8))
    for length in reversed(range(size)):
        os.truncate(path, length)
        with pytest.raises(Damaged):
            files.read_checked(path)


def test_a_failed_write_keeps_the_old_content(tmp_path):
    path = tmp_path / "learned"
    files.write_atomically(path, b"old")
    with files_limited_to(100), pytest.raises(OSError):
        files.write_atomically(path, bytes(1000))
    assert files.read_checked(path) == b"old"
    assert list(tmp_path.iterdir()) == [path]


def test_a_folder_has_one_holder(tmp_path):
    descriptor = files.lock_folder(tmp_path)
    with pytest.raises(FolderInUse, match=str(tmp_path)):
        files.lock_folder(tmp_path)
    os.close(descriptor)
    os.close(files.lock_folder(tmp_path))


def test_no_damaged_copy_gives_way_to_a_newer_one(tmp_path):
    for number in range(12):
        (tmp_path / "archive").mkdir()
        (tmp_path / "archive" / str(number)).touch()
        files.set_aside(tmp_path / "archive")
    copies = files.copies_set_aside(tmp_path / "archive")
    assert [int(path.name) for copy in copies for path in copy.iterdir()] == [*range(11, -1, -1)]
    assert copies[0].name == "archive.damaged-1"
