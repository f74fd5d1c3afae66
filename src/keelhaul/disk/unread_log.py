"""A log that the disk will not read is kept as it is, since the error may pass.

The node starts on an empty log meanwhile. Until it has been up on that one, it has promised nothing
that the old one lacks, so the old one can be put back.
"""

from pathlib import Path

from keelhaul.storage import files
from keelhaul.storage.log import can_be_read


class UnreadLog:
    def __init__(self, folder: Path) -> None:
        """`folder` is the worker's."""
        self._log, self._unread = folder / "log", folder / "log.unread"

    def exists(self) -> bool:
        return self._unread.exists()

    def reads_again(self) -> bool:
        return self.exists() and can_be_read(self._unread)

    def take(self) -> None:
        """Moves the log out of the way. One that only stood in for an unread log is set aside."""
        if self.exists():
            files.set_aside(self._log)
        else:
            self._log.rename(self._unread)
            files.sync(self._log.parent)

    def put_back(self) -> None:
        files.set_aside(self._log)
        self._unread.rename(self._log)
        files.sync(self._log.parent)

    def retire(self) -> list[Path]:
        """Returns all the unread logs that have been set aside."""
        # A crash under disk format 3 may have left it, with the text of jobs.
        files.remove(self._log.with_suffix(".new"))
        files.set_aside(self._unread)
        return files.copies_set_aside(self._unread)
