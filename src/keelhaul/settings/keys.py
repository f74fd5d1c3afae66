"""Finding a token among keys that are stored only as salted hashes."""

import hashlib
from collections.abc import Iterable, Sequence

from keelhaul.config.schema import Key
from keelhaul.settings.schema import HashedKey, IssuedKey

ISSUED_PREFIX = "kh-"


def hashed_keys(keys: Iterable[Key], salt: bytes) -> tuple[HashedKey, ...]:
    return sorted_keys(HashedKey(digest_of(key.token, salt), key.tenant) for key in keys)


def sorted_keys(keys: Iterable[HashedKey]) -> tuple[HashedKey, ...]:
    return tuple(sorted(keys, key=lambda key: key.digest))


def digest_of(token: str, salt: bytes) -> str:
    content = token.encode(errors="surrogateescape")
    return hashlib.blake2b(content, key=salt, digest_size=32).hexdigest()


def has_operator(keys: Iterable[HashedKey]) -> bool:
    return any(key.tenant is None for key in keys)


def locks_out(before: Sequence[HashedKey], after: Sequence[HashedKey]) -> bool:
    """A cluster with no key at all would let every caller in."""
    if before and not after:
        return True
    return has_operator(before) and not has_operator(after)


class Keyring:
    """Looks a key up by its digest, so the time taken says nothing about any token."""

    def __init__(self, keys: Iterable[HashedKey | IssuedKey], salt: bytes) -> None:
        self._by_digest = {key.digest: key for key in keys}
        self._salt = salt
        self.has_tenants = any(key.tenant for key in self._by_digest.values())

    def __bool__(self) -> bool:
        return bool(self._by_digest)

    def find(self, token: str) -> HashedKey | IssuedKey | None:
        return self._by_digest.get(digest_of(token, self._salt))
