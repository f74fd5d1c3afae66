"""Notices when a file, or a secret or certificate that it names, has changed on disk."""

import os
from pathlib import Path

from keelhaul.config.error import ConfigError
from keelhaul.config.load import load_config
from keelhaul.config.schema import Config

_Stamps = dict[str, tuple[int, ...] | None]


class FileWatch:
    def __init__(self, path: Path) -> None:
        # The file as it last was while it lay still. None if that has an error.
        self.config: Config | None = None
        self.error: str | None = None
        self._path = path
        self._seen = self._loaded = _stamps([str(path)])
        self._load()

    @property
    def is_changing(self) -> bool:
        """Whether the last look found a change that `config` does not have yet."""
        return self._seen != self._loaded

    def look(self) -> bool:
        """Whether it has changed, and has then lain still since the last look. This blocks.

        A file that is caught half written may be valid, and lack keys or models.
        """
        before, self._seen = self._seen, _stamps(list(self._loaded))
        if self._seen != before or self._seen == self._loaded:
            return False
        self._load()
        return True

    def _load(self) -> None:
        named: list[str] = []
        try:
            self.config, self.error = load_config(self._path, named), None
        except ConfigError as error:
            self.config, self.error = None, str(error)
        # The stamps are from before the reading, so that a change during it is not missed.
        fresh = _stamps([str(self._path), *named])
        self._seen = self._loaded = {name: self._seen.get(name, fresh[name]) for name in fresh}


def _stamps(paths: list[str]) -> _Stamps:
    return {path: _stamp(path) for path in paths}


def _stamp(path: str) -> tuple[int, ...] | None:
    """Links are followed, since Kubernetes changes a mounted file by turning one."""
    try:
        found = os.stat(path)
    except OSError:
        return None
    return found.st_dev, found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
