"""The clock and the disk under one node."""

import contextlib
import os
import random
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path

from keelhaul.local.processes import KEELHAUL
from keelhaul_chaos.faults.rig import sitecustomize as rig

_PAGE = 4096


class Machine:
    """Methods that change files are for use while the node is stopped."""

    def __init__(self, data: Path, scratch: Path) -> None:
        self._data = data
        self._scratch = scratch
        scratch.mkdir(parents=True)
        (scratch / "controls").write_bytes(bytes(rig.CONTROLS.size))

    @property
    def environment(self) -> dict[str, str]:
        path = [str(Path(rig.__file__).parent), *os.environ.get("PYTHONPATH", "").split(os.pathsep)]
        return {rig.VARIABLE: str(self._scratch), "PYTHONPATH": os.pathsep.join(filter(None, path))}

    def set(
        self,
        *,
        clock_s: float = 0.0,
        syncs_hang: bool = False,
        write_error: int = 0,
        sync_s: float = 0.0,
    ) -> None:
        with (self._scratch / "controls").open("r+b") as controls:
            controls.write(rig.CONTROLS.pack(clock_s, syncs_hang, write_error, sync_s))

    def disk_bytes(self) -> int:
        total = 0
        for path in self._files():
            with contextlib.suppress(FileNotFoundError):
                total += path.stat().st_size
        return total

    def lose_unsynced_writes(self, rng: random.Random) -> None:
        """Zero most of the log writes that no sync followed, page by page, as a power cut may."""
        unsynced: dict[int, list[tuple[int, int]]] = defaultdict(list)
        for inode, offset, size in rig.JOURNAL_ENTRY.iter_unpack(self._journal.read_bytes()):
            if size:
                unsynced[inode].append((offset, size))
            else:
                unsynced[inode].clear()
        for path in self._files():
            with path.open("r+b") as file:
                for offset, size in unsynced[path.stat().st_ino]:
                    end = min(offset + size, path.stat().st_size)
                    for page in range(offset - offset % _PAGE, end, _PAGE):
                        if rng.random() < 0.8:
                            start = file.seek(max(page, offset))
                            file.write(bytes(max(0, min(page + _PAGE, end) - start)))
        self.flush()

    def flush(self) -> None:
        """Let unsynced writes reach the disk, as they do when only the process ends."""
        self._journal.write_bytes(b"")

    def empty(self, _: random.Random) -> None:
        shutil.rmtree(self._data)

    def keep_copy(self) -> None:
        shutil.copytree(self._data, self._scratch / "copy")

    def restore_copy(self, _: random.Random) -> None:
        shutil.rmtree(self._data)
        (self._scratch / "copy").rename(self._data)

    def back_up(self) -> None:
        """Unlike the others, this is for use while the node runs."""
        _keelhaul("backup", "--data", self._data, "--to", self._scratch / "backup")

    def restore_backup(self, _: random.Random) -> None:
        shutil.rmtree(self._data)
        _keelhaul("restore", "--from", self._scratch / "backup", "--data", self._data)
        shutil.rmtree(self._scratch / "backup")

    def tear(self, rng: random.Random) -> None:
        """Cut the files that were written last short of their end, and leave garbage there."""
        for path in sorted(self._files(), key=lambda path: path.stat().st_mtime)[-2:]:
            used = len(path.read_bytes().rstrip(b"\0"))
            with path.open("r+b") as file:
                file.truncate(file.seek(max(0, used - rng.randint(1, 3 * _PAGE))))
                file.write(rng.randbytes(rng.choice([0, 7, 300])))

    def flip_bits(self, rng: random.Random) -> None:
        """Flip one bit in each of some files."""
        files = [path for path in self._files() if path.read_bytes().strip(b"\0")]
        for path in rng.sample(files, rng.randint(1, len(files))):
            content = bytearray(path.read_bytes())
            content[rng.randrange(len(content.rstrip(b"\0")))] ^= 1 << rng.randrange(8)
            path.write_bytes(content)

    @property
    def _journal(self) -> Path:
        return self._scratch / "journal"

    def _files(self) -> list[Path]:
        return sorted(path for path in self._data.rglob("*") if path.is_file())


def _keelhaul(*arguments: str | Path) -> None:
    subprocess.run([*KEELHAUL, *arguments], check=True, stdout=subprocess.DEVNULL)
