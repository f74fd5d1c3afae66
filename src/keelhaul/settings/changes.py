"""Every way in which the settings change. Each returns the very same object if nothing does."""

import hashlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Model
from keelhaul.settings.ambiguity import check_is_plain
from keelhaul.settings.former_servers import with_removed_servers
from keelhaul.settings.issuing import with_suspension
from keelhaul.settings.keys import locks_out, sorted_keys
from keelhaul.settings.limits import Allowed, within_limits
from keelhaul.settings.merging import by_name, comparable, merged
from keelhaul.settings.model_identity import earlier_names, former_models, with_ids
from keelhaul.settings.queries import have_other_queries, still_listed, with_fingerprints_from
from keelhaul.settings.recovery import with_all_limits_of
from keelhaul.settings.schema import Entries, HashedKey, Settings
from keelhaul.settings.secrets import normalized

# Raises ConfigError if entries break a rule that a file must keep.
Check = Callable[[Entries], None]


class Reload(NamedTuple):
    settings: Settings
    # What the file's next version is to be compared with.
    read: Entries
    # What the file asked for in vain, in words.
    left_out: list[str]


def first_settings(
    cluster: bytes, salt: bytes, entries: Entries, *, was_recovered: bool = False
) -> Settings:
    """A cluster that was recovered without its settings has lost the day's spending too."""
    nothing = Entries((), entries.retention_s)
    empty = Settings(
        0, cluster, salt, nothing, is_spending_suspended=was_recovered, has_fingerprints=True
    )
    entries = normalized(entries)
    return _changed(empty, replace(entries, models=with_ids(empty, entries.models)))


def with_fingerprints_of(settings: Settings, file: Entries) -> Settings:
    """Release 0.6.0 stored none. No entry changes its meaning."""
    if settings.has_fingerprints:
        return settings
    entries = with_fingerprints_from(file.models, settings.entries)
    return replace(settings, entries=entries, has_fingerprints=True)


def applied(
    settings: Settings, entries: Entries, *, shorten_retention: bool, own: Sequence[Model] = ()
) -> Settings:
    """`keelhaul apply` replaces every entry, or raises ConfigError.

    `own` has the models that the file of the machine which was asked declares.
    """
    kept_s = settings.entries.retention_s
    if entries.retention_s < kept_s and not shorten_retention:
        raise ConfigError(
            f"cluster.retention_s: {entries.retention_s:g} is below the cluster's {kept_s:g}, "
            "which would erase ended jobs. If that is intended, add --shorten-retention"
        )
    if locks_out(settings.entries.keys, entries.keys):
        raise ConfigError("keys: the last operator's key cannot be removed")
    known = _as_known_from(own, settings)
    models = with_ids(known, normalized(entries).models, own)
    changed = _changed(settings, replace(entries, models=models), own)
    check_is_plain(settings.entries.models, changed.entries.models)
    if changed is not settings:
        changed = with_removed_servers(changed, known.entries.models, models)
    changed = with_suspension(changed, suspended=False)
    if changed.is_spending_suspended:
        return replace(changed, version=settings.version + 1, is_spending_suspended=False)
    return changed


def reloaded(settings: Settings, last: Entries, read: Entries, check: Check) -> Reload:
    """Takes the edits between a node's `last` file and the one just `read` that loosen nothing."""
    committed, settings = settings, _as_known_from(last.models, settings)

    def attempt(edited: Entries) -> Allowed:
        allowed = within_limits(settings, merged(settings, last, edited), read)
        if differences(allowed.entries, settings.entries):
            check(allowed.entries)
            check_is_plain(settings.entries.models, allowed.entries.models)
            _check_tenants_keep_a_model(settings.entries, allowed.entries, read)
        return allowed

    try:
        taken, allowed = read, attempt(read)
    except ConfigError as error:
        # A key's removal or a new limit must not wait for the rest, which the next reload retries.
        taken = replace(last, keys=read.keys, retention_s=read.retention_s)
        allowed = within_limits(settings, merged(settings, last, taken), read)
        for with_part in _PARTS:
            with suppress(ConfigError):
                more = with_part(taken, read)
                taken, allowed = more, attempt(more)
        clash = f"entries that clash with the cluster's other settings ({error})"
        held_back = within_limits(settings, merged(settings, last, read), read).left_out
        left_out = list(dict.fromkeys([clash, *held_back, *allowed.left_out]))
        allowed = Allowed(allowed.entries, left_out)
    keys = _handled_keys(last.keys, read.keys, allowed.entries.keys, settings)
    changed = _changed(committed, allowed.entries, last.models)
    models = tuple(_handled_drains(last.models, taken.models, allowed))
    return Reload(changed, replace(taken, keys=keys, models=models), allowed.left_out)


def recovered(settings: Settings, cluster: bytes, file: Entries) -> Settings:
    """The log may be from before a key's removal, a new limit or a longer retention.

    So those are taken from the file, as far as they loosen nothing.
    """
    wanted = with_all_limits_of(file, settings)
    wanted = replace(wanted, keys=file.keys, retention_s=file.retention_s)
    entries = within_limits(settings, wanted, file).entries
    entries = replace(entries, keys=sorted_keys(set(entries.keys).intersection(file.keys)))
    if locks_out(settings.entries.keys, entries.keys):
        raise ConfigError(
            "keys: a recovered cluster needs an operator's key that was never removed"
        )
    changed = with_suspension(_changed(settings, entries), suspended=True)
    return replace(
        changed, version=settings.version + 1, cluster=cluster, is_spending_suspended=True
    )


def differences(first: Entries, second: Entries) -> list[str]:
    """The sections in which they differ."""
    theirs = digests(second)
    found = [section for section, digest in digests(first).items() if digest != theirs[section]]
    if "models" not in found and any(map(have_other_queries, first.models, second.models)):
        return ["models", *found]
    return found


def digests(entries: Entries) -> dict[str, bytes]:
    """By section, for comparing files without sending them."""
    entries = replace(entries, models=tuple(map(comparable, entries.models)))
    sections = msgspec.structs.asdict(entries).items()
    return {name: hashlib.blake2b(msgspec.json.encode(each)).digest() for name, each in sections}


def _as_known_from(own: Sequence[Model], settings: Settings) -> Settings:
    """Until fingerprints are committed, only a machine's own file tells its servers apart."""
    return replace(settings, entries=with_fingerprints_from(own, settings.entries))


def _changed(settings: Settings, entries: Entries, own: Sequence[Model] = ()) -> Settings:
    """The models of `entries` have their ids."""
    ids = {model.name: model.id for model in entries.models}
    entries = normalized(entries)
    if not differences(settings.entries, entries):
        return settings
    models = tuple(replace(model, id=ids[model.name]) for model in entries.models)
    gone = [m.context_tokens for m in settings.entries.models if m.id not in ids.values()]
    if gone:
        most = max(settings.removed_context_tokens, *gone)
        settings = replace(settings, removed_context_tokens=most)
    return replace(
        settings,
        version=settings.version + 1,
        entries=replace(entries, models=models),
        removed_keys=settings.removed_keys.union(settings.entries.keys).difference(entries.keys),
        former_models=former_models(_as_known_from(own, settings), models),
    )


def _check_tenants_keep_a_model(before: Entries, after: Entries, file: Entries) -> None:
    """Accepted jobs would fail if a tenant's models went, and their successors were left out."""
    ids, now, asked = {m.id for m in after.models}, by_name(after.tenants), by_name(file.tenants)
    gone = {model.name for model in before.models if model.id not in ids}
    for tenant in before.tenants:
        if tenant.models is None or not (lost := gone.intersection(tenant.models)):
            continue
        left = now[tenant.name].models or ()
        wanted = asked[tenant.name].models if tenant.name in asked else None
        if (wanted != () and not left) or lost.intersection(wanted or ()).difference(left):
            raise ConfigError(
                f"models: this removes {', '.join(sorted(lost))}, and giving tenant {tenant.name} "
                "another model instead needs `keelhaul apply`"
            )


def _handled_keys(
    last: Sequence[HashedKey], read: Sequence[HashedKey], now: Sequence[HashedKey], before: Settings
) -> tuple[HashedKey, ...]:
    """The file's keys, but for edits that were left out and that a later reload is to try again."""
    waiting = set(read).difference(last, now, before.removed_keys)
    still_valid = set(last).difference(read).intersection(now)
    keys = {key.digest: key for key in (*(set(read) - waiting), *still_valid)}
    return sorted_keys(keys.values())


def _handled_drains(last: Sequence[Model], read: Sequence[Model], now: Allowed) -> Iterator[Model]:
    """As `_handled_keys`, for drains that would have left a model with no server."""
    earlier, present = by_name(last), by_name(now.entries.models)
    for entry in read:
        old, model = earlier.get(entry.name, entry), present.get(entry.name, entry)
        new = set(entry.draining).difference(still_listed(old.draining, old, entry))
        working = [url for url in model.servers if url not in model.draining]
        if waiting := new.intersection(still_listed(working, model, entry) if new else ()):
            now.left_out.append(f"a drain of the last servers that {entry.name} has in the cluster")
        yield replace(entry, draining=tuple(url for url in entry.draining if url not in waiting))


def _with_edited_models(taken: Entries, read: Entries) -> Entries:
    """Adds, removes and renames none."""
    was_called = earlier_names(taken.models, read.models)
    edited = {each.name: each for each in read.models if was_called.get(each.name) == each.name}
    return replace(taken, models=tuple(edited.get(each.name, each) for each in taken.models))


def _with_tenants(taken: Entries, read: Entries) -> Entries:
    """But for those that name a model whose entry has not been taken."""
    models = {model.name for model in read.models if model in taken.models}
    waiting = {each.name for each in read.tenants if not models.issuperset(each.models or ())}
    tenants = [each for each in taken.tenants if each.name in waiting]
    tenants += [each for each in read.tenants if each.name not in waiting]
    return replace(taken, tenants=tuple(sorted(tenants, key=lambda each: each.name)))


# If a file's edits clash as a whole, these parts of them are tried in turn.
_PARTS: tuple[Callable[[Entries, Entries], Entries], ...] = (
    _with_edited_models,
    lambda taken, read: replace(taken, models=read.models),
    _with_tenants,
)
