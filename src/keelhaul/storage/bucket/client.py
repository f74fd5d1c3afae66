"""The few requests that are made of a bucket. Each blocks, and any thread may make it."""

import math
import re
import secrets
import time
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import cached_property, partial
from typing import Any, NamedTuple

from keelhaul.config.schema import ArchiveSettings
from keelhaul.storage.bucket.turns import waiting
from keelhaul.storage.errors import BucketError, Changed, Missing

_CAUSE_CHARS = 200
_SLOW_S = 0.5
# Extents that are no further apart are read with one request.
_JOINED_BYTES = 1 << 20
_WRITE_TRIES = 4


class Listed(NamedTuple):
    size: int
    version: str


class Bucket:
    def __init__(self, connect: Callable[[], Any], credentials: Sequence[str] = ()) -> None:
        """`connect` gives one of obstore's stores. No error shows the `credentials`."""
        self._connect = connect
        self._credentials = credentials
        # When each open read began, and when a slow one last ended.
        self._asked_at: dict[object, float] = {}
        self._slow_at = -math.inf

    @classmethod
    def of(cls, settings: ArchiveSettings) -> "Bucket":
        return cls(partial(_s3_store, settings), (settings.secret_key, settings.access_key))

    @cached_property
    def _store(self) -> Any:
        return self._connect()

    def get(self, name: str) -> tuple[bytes, str]:
        """Its content and its version."""
        with self._errors(name), self._timed():
            found = self._store.get(name)
            version = found.meta["e_tag"]
            return bytes(found.bytes()), version

    def ranges(self, name: str, extents: Sequence[tuple[int, int]]) -> list[bytes]:
        """Takes offsets and lengths. Those that are close together cost one request.

        The library would join them too, but panics if the object ends before the last one begins.
        """
        starts, ends = list[int](), list[int]()
        for start, length in sorted(extents):
            if ends and start - ends[-1] <= _JOINED_BYTES:
                ends[-1] = max(ends[-1], start + length)
            else:
                starts.append(start)
                ends.append(start + length)
        with self._errors(name), self._timed():
            runs = self._store.get_ranges(name, starts=starts, ends=ends)
        contents = []
        for start, length in extents:
            run = bisect_right(starts, start) - 1
            contents.append(bytes(memoryview(runs[run])[start - starts[run] :][:length]))
        return contents

    def has_been_slow(self, within_s: float) -> bool:
        """Whether it has lately kept a read waiting."""
        now = time.monotonic()
        oldest = min(self._asked_at.copy().values(), default=now)
        return now - oldest > _SLOW_S or now - self._slow_at < within_s

    def create(self, name: str, content: bytes) -> None:
        """Never replaces an object, so a try that lands late undoes nothing. Reads it back."""
        # An earlier try of this very request may have made it.
        with suppress(Changed):
            self._put(name, content, "create")
        if self.get(name)[0] != content:
            raise BucketError(f"{name} does not read back as it was written")

    def replace(self, name: str, content: bytes, version: str) -> None:
        """Raises `Changed` unless the object is still of that version. Reads it back.

        If the write was garbled, `content` is the only sound copy, so it is written again.
        """
        for _ in range(_WRITE_TRIES):
            written = self._put(name, content, {"e_tag": version})
            if self.get(name)[0] == content:
                return
            version = written["e_tag"]
        raise Changed(f"{name} does not read back as it was written")

    def names(self, folder: str) -> Iterator[str]:
        """All that are below it, in order."""
        return (name for name, _ in self._list(folder))

    def sizes(self, folder: str) -> Iterator[tuple[str, int]]:
        return ((name, listed.size) for name, listed in self._list(folder))

    def listing(self, folder: str) -> dict[str, Listed]:
        return dict(self._list(folder))

    def delete(self, names: Sequence[str]) -> None:
        if names:
            with suppress(Missing), self._errors(names[0]):
                self._store.delete(names)

    def try_out(self) -> None:
        """Raises unless it allows each kind of request, and honours the conditions of writes."""
        name = f"{(folder := f'check-{secrets.token_hex(8)}')}/object"
        self.create(name, b"first")
        try:
            version = self.get(name)[1]
            self.replace(name, b"second", version)
            for condition in "create", {"e_tag": version}:
                with suppress(Changed):
                    self._put(name, b"third", condition)
            if self.ranges(name, [(1, 2)]) != [b"ec"]:
                raise BucketError(
                    "it ignores If-Match or If-None-Match, so deleted text could come back"
                )
            if list(self.names(folder)) != [name]:
                raise BucketError("it does not list an object that it holds")
        finally:
            self.delete([name])

    def _list(self, folder: str) -> Iterator[tuple[str, Listed]]:
        with self._errors(folder), self._timed():
            for page in self._store.list(folder, chunk_size=1000):
                yield from [(each["path"], Listed(each["size"], each["e_tag"])) for each in page]

    def _put(self, name: str, content: bytes, condition: object) -> Any:
        with self._errors(name):
            return self._store.put(name, content, mode=condition, use_multipart=False)

    @contextmanager
    def _timed(self) -> Iterator[None]:
        self._asked_at[request := object()] = began = time.monotonic()
        try:
            yield
        finally:
            if (now := time.monotonic()) - began > _SLOW_S:
                self._slow_at = now
            del self._asked_at[request]

    @contextmanager
    def _errors(self, name: str) -> Iterator[None]:
        from obstore import exceptions

        try:
            with waiting():
                yield
        except FileNotFoundError as error:
            is_absent = "NoSuchBucket" in str(error)
            raise Missing("it does not exist" if is_absent else f"{name} is missing") from None
        except (exceptions.AlreadyExistsError, exceptions.PreconditionError):
            raise Changed(f"{name} was changed meanwhile") from None
        except Exception as error:
            if (cause := self._cause(str(error))) == "InvalidRange":
                raise Changed(f"{name} is cut short") from None
            if cause == "InternalError":
                # A server that has lost a disk answers so for just the objects that were there.
                raise BucketError(f"{name} gives {cause}") from None
            raise BucketError(cause) from None

    def _cause(self, error: str) -> str:
        """The server's code or else the innermost message. The rest may repeat the request."""
        found = re.findall(r"<Code>(\w+)</Code>", error)
        found = found or re.findall(r'message: "(.*)"|source: (TimedOut)', error)
        cause = "".join(found[-1]) if found else error.partition("\n")[0].rpartition(" - ")[2]
        for credential in self._credentials:
            cause = cause.replace(credential, "...")
        return cause[:_CAUSE_CHARS]


def _s3_store(settings: ArchiveSettings) -> Any:
    # A process with no bucket is spared the library's memory.
    from obstore.store import S3Store

    name, _, prefix = settings.url.removeprefix("s3://").partition("/")
    endpoint = settings.endpoint or f"https://s3.{settings.region}.amazonaws.com"
    keys = {"access_key_id": settings.access_key, "secret_access_key": settings.secret_key}
    # The library takes whatever is left unsaid from the environment: an endpoint under this name
    # would overrule any other, and a session's token would join keys that were given directly.
    options: dict[str, Any] = {
        "aws_endpoint_url_s3": endpoint,
        "credential_provider": lambda: {**keys, "expires_at": None},
        "client_options": {"allow_http": True, "timeout": timedelta(seconds=30)},
        "retry_config": {"max_retries": 3, "retry_timeout": timedelta(seconds=10)},
    }
    return S3Store(name, prefix=prefix.strip("/") or None, region=settings.region, **options)
