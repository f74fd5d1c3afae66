"""Archives as an earlier release's own code writes them."""

import subprocess
from contextlib import closing
from pathlib import Path

import msgspec
from support.archive_model import change
from support.releases import release

from keelhaul.storage.archive import Archive

_PROGRAM = """
import pathlib, sys, msgspec
from keelhaul.storage.archive import Archive
from keelhaul.jobs.coverage import RowRange
if sys.argv[2:]:
    sys.modules["keelhaul.storage.archive.writer"].FILE_BYTES = int(sys.argv[2])
archive = Archive(pathlib.Path(sys.argv[1]))
for name, *arguments in msgspec.msgpack.decode(sys.stdin.buffer.read()):
    if name == "store":
        runs = [run[: len(RowRange._fields)] for run in arguments[0]]
        arguments = [msgspec.convert(runs, list[RowRange])]
    getattr(archive, name)(*arguments)
archive.close()
"""


def written_by(version, folder, calls, *, file_bytes=None):
    """Makes these calls of that release's archive, or of this one's if it is None."""
    if version is None:
        with closing(Archive(folder)) as archive:
            change(archive, calls)
        return
    command = [Path(release(version)[0]).with_name("python"), "-c", _PROGRAM, folder]
    if file_bytes is not None:
        command.append(str(file_bytes))
    subprocess.run(command, input=msgspec.msgpack.encode(calls), check=True)
