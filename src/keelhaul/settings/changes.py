"""Every way in which the settings change. Each returns the very same object if nothing does."""

import hashlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import asdict, replace

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Model, Tenant
from keelhaul.settings.issuing import with_suspension
from keelhaul.settings.keys import has_operator, sorted_keys
from keelhaul.settings.model_identity import with_model_ids
from keelhaul.settings.schema import NAMED_SECTIONS, Entries, HashedKey, Settings, is_same
from keelhaul.settings.secrets import normalized
from keelhaul.settings.spending import (
    check_paid_models_are_known,
    with_former_amounts,
    without_stale_amounts,
)

# Raises ConfigError if entries break a rule that a file must keep.
Check = Callable[[Entries], None]
# These make sense only together.
_SERVER_FIELDS = {"servers", "queries", "servers_file", "servers_dns"}


class Reload(NamedTuple):
    settings: Settings
    # What the file's next version is to be compared with.
    read: Entries
    # What the file asked for in vain, in words.
    left_out: list[str]


def first_settings(cluster: bytes, salt: bytes, entries: Entries) -> Settings:
    return _changed(Settings(0, cluster, salt, Entries((), entries.retention_s)), entries)


def applied(settings: Settings, entries: Entries, *, shorten_retention: bool) -> Settings:
    """`keelhaul apply` replaces every entry, or raises ConfigError."""
    kept_s = settings.entries.retention_s
    if entries.retention_s < kept_s and not shorten_retention:
        raise ConfigError(
            f"cluster.retention_s: {entries.retention_s:g} is below the cluster's {kept_s:g}, "
            "which would erase ended jobs. If that is intended, add --shorten-retention"
        )
    if _locks_out(settings.entries.keys, entries.keys):
        raise ConfigError("keys: the last operator's key cannot be removed")
    check_paid_models_are_known(settings, entries.models)
    changed = with_suspension(_changed(settings, entries), suspended=False)
    if changed.is_spending_suspended:
        return replace(changed, version=settings.version + 1, is_spending_suspended=False)
    return changed


def reloaded(settings: Settings, last: Entries, read: Entries, check: Check) -> Reload:
    """Takes the entries that differ between a node's `last` file and the one just `read`."""
    entries, left_out = settings.entries, list[str]()
    entries = replace(entries, keys=_merged_keys(settings, last.keys, read.keys, left_out))
    if read.retention_s != last.retention_s:
        if read.retention_s < entries.retention_s:
            left_out.append("a lower retention_s, which needs `keelhaul apply --shorten-retention`")
        else:
            entries = replace(entries, retention_s=read.retention_s)
    merged = {
        section: _merged(*(getattr(each, section) for each in (entries, last, read)))
        for section in NAMED_SECTIONS
    }
    merged["models"] = _in_order(merged["models"], entries.models, last.models, read.models)
    merged["models"] = without_stale_amounts(settings, last.models, merged["models"], left_out)
    try:
        if differences(whole := replace(entries, **merged), settings.entries):
            check(whole)
            check_paid_models_are_known(settings, whole.models)
        entries = whole
    except ConfigError as error:
        # A key's removal must not wait for the rest, which the next reload tries again.
        left_out.append(f"entries that clash with the cluster's other settings ({error})")
        read = replace(read, **{section: getattr(last, section) for section in NAMED_SECTIONS})
    return Reload(_changed(settings, entries), read, left_out)


def recovered(settings: Settings, cluster: bytes, keys: tuple[HashedKey, ...]) -> Settings:
    """The recovered log may be from before a key's removal, so only the file's `keys` are kept."""
    kept = sorted_keys(set(keys) - _returning(settings, keys))
    if _locks_out(settings.entries.keys, kept):
        raise ConfigError(
            "keys: a recovered cluster needs an operator's key that was never removed"
        )
    entries = replace(settings.entries, keys=kept)
    changed = with_suspension(_changed(settings, entries), suspended=True)
    return replace(
        changed, version=settings.version + 1, cluster=cluster, is_spending_suspended=True
    )


def differences(first: Entries, second: Entries) -> list[str]:
    """The sections in which they differ."""
    theirs = digests(second)
    return [section for section, digest in digests(first).items() if digest != theirs[section]]


def digests(entries: Entries) -> dict[str, bytes]:
    """By section, for comparing files without sending them."""
    entries = replace(entries, models=tuple(map(_comparable, entries.models)))
    sections = msgspec.structs.asdict(entries).items()
    return {name: hashlib.blake2b(msgspec.json.encode(each)).digest() for name, each in sections}


def _comparable(entry: Any) -> Any:
    """Where a machine discovers a model's servers is its own business."""
    if not isinstance(entry, Model):
        return entry
    file, dns = entry.servers_file and "", entry.servers_dns and ""
    return replace(entry, id=0, servers_file=file, servers_dns=dns)


def _changed(settings: Settings, entries: Entries) -> Settings:
    entries = normalized(entries)
    if not differences(settings.entries, entries):
        return settings
    after = replace(
        settings,
        version=settings.version + 1,
        entries=entries,
        removed_keys=settings.removed_keys.union(settings.entries.keys).difference(entries.keys),
    )
    return with_former_amounts(settings, with_model_ids(settings, after))


def _locks_out(before: Sequence[HashedKey], after: Sequence[HashedKey]) -> bool:
    """A cluster with no key at all would let every caller in."""
    return has_operator(before) > has_operator(after) or bool(before) > bool(after)


def _returning(settings: Settings, keys: Iterable[HashedKey]) -> set[HashedKey]:
    """Those that would get back a tenant which they have lost, or whose token has been removed."""
    gone = {key.digest for key in settings.removed_keys}
    gone -= {key.digest for key in settings.entries.keys}
    return {key for key in keys if key in settings.removed_keys or key.digest in gone}


def _merged_keys(
    settings: Settings, last: Iterable[HashedKey], read: Sequence[HashedKey], left_out: list[str]
) -> tuple[HashedKey, ...]:
    before = settings.entries.keys
    present, *files = ({key.digest: key for key in keys} for keys in (before, last, read))
    keys = _patched(present, *files)
    if returning := _returning(settings, keys.values()):
        left_out.append(
            "a key that was removed or changed, which only `keelhaul apply` brings back"
        )
        keys = {digest: key for digest, key in keys.items() if key not in returning}
        keys |= {key.digest: present[key.digest] for key in returning if key.digest in present}
    if _locks_out(before, list(keys.values())):
        left_out.append("the removal of the last operator's key")
        # A file with no keys at all is far more likely the wrong file than meant.
        keeps_all = not (read and has_operator(before))
        keys |= {key.digest: key for key in before if keeps_all or key.tenant is None}
    return sorted_keys(keys.values())


def _merged(present: Iterable[Any], last: Iterable[Any], read: Iterable[Any]) -> tuple[Any, ...]:
    held, before, after = ({each.name: each for each in own} for own in (present, last, read))
    return tuple(
        _with_edits(held[name], before.get(name), entry)
        if isinstance(entry, Model | Tenant) and held.get(name, entry) is not entry
        else entry
        for name, entry in _patched(held, before, after).items()
    )


def _with_edits(held: Any, last: Any, read: Any) -> Any:
    """Takes only the fields that were edited, so that an older file lifts no limit unasked."""
    old, new = (asdict(_comparable(each)) for each in (last or type(read)(read.name), read))
    edited = {field for field in new if not is_same(old[field], new[field])}
    if edited & _SERVER_FIELDS:
        edited |= {*_SERVER_FIELDS, "api_key"}
        held = replace(held, draining=tuple(url for url in held.draining if url in read.servers))
    return replace(held, **{field: getattr(read, field) for field in edited})


def _patched(
    present: Mapping[str, Any], last: Mapping[str, Any], read: Mapping[str, Any]
) -> dict[str, Any]:
    kept = {name: entry for name, entry in present.items() if name in read or name not in last}
    return kept | {
        name: entry
        for name, entry in read.items()
        if not is_same(_comparable(entry), _comparable(last.get(name)))
    }


def _in_order(merged: Sequence[Model], *lists: Sequence[Model]) -> tuple[Model, ...]:
    """The cluster's order, unless the file's has changed. A new model follows its predecessor."""
    by_name = {model.name: model for model in merged}
    order, last, read = ([m.name for m in models if m.name in by_name] for models in lists)
    if [name for name in last if name in read] != [name for name in read if name in last]:
        filed = iter([name for name in read if name in order])
        order = [next(filed) if name in read else name for name in order]
    for place, name in enumerate(read):
        if name not in order:
            order.insert(order.index(read[place - 1]) + 1 if place else 0, name)
    return tuple(by_name[name] for name in order)
