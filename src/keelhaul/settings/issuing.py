"""Keys that the API issues. They are apart from the entries, so no file's change touches them."""

from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.settings.schema import IssuedKey, Settings

# Every process reads the whole of the settings at each change.
MAX_ISSUED_KEYS = 10_000


def issued(settings: Settings, key: IssuedKey) -> Settings:
    if key in settings.issued_keys:
        return settings
    if len(settings.issued_keys) >= MAX_ISSUED_KEYS:
        raise ConfigError(f"A cluster has at most {MAX_ISSUED_KEYS:,} issued keys. Delete some.")
    return _with_keys(settings, (*settings.issued_keys, key))


def revoked(settings: Settings, key_id: str) -> Settings:
    digests = {key.digest for key in settings.issued_keys if key.id == key_id}
    if any(key.digest in digests for key in settings.entries.keys):
        raise ConfigError("This key's token is also among the file's [[keys]]. Remove that first.")
    return _with_keys(settings, tuple(key for key in settings.issued_keys if key.id != key_id))


def with_suspension(settings: Settings, *, suspended: bool) -> Settings:
    keys = tuple(replace(key, suspended=suspended) for key in settings.issued_keys)
    return _with_keys(settings, keys)


def _with_keys(settings: Settings, keys: tuple[IssuedKey, ...]) -> Settings:
    if keys == settings.issued_keys:
        return settings
    # The version stays, since `apply` is refused if that has changed, and replaces no issued key.
    return replace(settings, issued_keys=keys)
