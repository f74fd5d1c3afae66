"""Takes the secrets out of what is committed, and puts a machine's own back in.

A committed model says only *that* a secret is needed: its `api_key` is empty, a server is among its
`queries` with a fingerprint, or another of its URLs ends in a bare `?`. A machine sends a secret
only to the servers that its own file gives with it, so no change of the settings can draw one to
another address.
"""

import hashlib
from collections.abc import Iterable, Mapping
from typing import TypeVar, cast

from msgspec import Struct
from msgspec.structs import fields, replace

from keelhaul.config.schema import Config, Key, Model, Tenant, Workflow
from keelhaul.jobs.trials import Trial
from keelhaul.settings.former_servers import has_former_servers
from keelhaul.settings.keys import hashed_keys
from keelhaul.settings.model_identity import ids_of_entries
from keelhaul.settings.queries import (
    only_fingerprints,
    own_urls,
    with_fingerprints,
    with_queries_apart,
)
from keelhaul.settings.schema import Entries, Settings

_T = TypeVar("_T")
_Named = TypeVar("_Named", Workflow, Tenant, Trial)


def declared(file: Config, salt: bytes) -> Entries:
    return normalized(
        Entries(
            declared_models(file, salt),
            file.cluster.retention_s,
            hashed_keys(file.keys, salt),
            file.workflows,
            file.tenants,
            file.trials,
        )
    )


def declared_models(file: Config, salt: bytes) -> tuple[Model, ...]:
    models = with_queries_apart(file.models)
    return tuple(_without_secrets(with_fingerprints(model, salt)) for model in models)


def normalized(entries: Entries) -> Entries:
    """With no secret, and written in one way, so that entries which mean the same are equal."""
    trials = (replace(t, split=dict(sorted(t.split.items()))) for t in entries.trials)
    written = Entries(
        tuple(map(_without_secrets, with_queries_apart(entries.models))),
        float(entries.retention_s),
        tuple(sorted(entries.keys, key=lambda key: key.digest)),
        _by_name(entries.workflows),
        _by_name(entries.tenants),
        _by_name(trials),
    )
    return _with_plain_defaults(written)


def own_entries(settings: Settings, file: Config, earlier: Mapping[int, Model]) -> dict[int, Model]:
    """By a committed model's id: the entry that gives this machine its secrets for that model.

    A file from before a move cannot undo the move, so it does not take away the `earlier` entry's
    secrets either. Those still go only to the servers that they were listed with.
    """
    models, salt = settings.entries.models, settings.salt
    filed = declared_models(file, salt)
    ids = ids_of_entries(filed, models, settings.former_models)
    own = {ids[each.name]: each for each in with_queries_apart(file.models) if each.name in ids}
    removed = set(ids.values()).difference(model.id for model in models)

    def is_outdated(entry: Model, model: Model) -> bool:
        if ids.get(entry.name) == model.id:
            return has_former_servers(settings, model, entry)
        return entry.name == model.name and ids.get(entry.name) in removed

    def lacking(model: Model, entries: Mapping[int, Model]) -> int:
        entry = entries.get(model.id, Model(model.name))
        return _count_lacking(model, _with_own_secrets(model, entry, salt))

    for model in models:
        is_old = model.id in earlier and any(is_outdated(entry, model) for entry in filed)
        if is_old and lacking(model, earlier) < lacking(model, own):
            own[model.id] = earlier[model.id]
    return own


def in_force(settings: Settings, file: Config, own: Mapping[int, Model] | None = None) -> Config:
    """The file, with the cluster's entries in place of its own. A key's `token` is its digest."""
    entries, salt = settings.entries, settings.salt
    own = own_entries(settings, file, {}) if own is None else own
    has_tenants = bool(settings.issued_keys) or any(key.tenant is not None for key in entries.keys)
    cache_secret = hashlib.blake2b(key=salt, digest_size=16, person=b"prefix caches").hexdigest()
    models = []
    for committed in entries.models:
        entry = own.get(committed.id, Model(committed.name))
        model = _with_own_secrets(committed, entry, salt)
        if settings.awaits_apply:
            # A recovered log may name a pool that has been given up since.
            model = replace(
                model,
                servers_file=entry.servers_file and model.servers_file,
                servers_dns=entry.servers_dns and model.servers_dns,
            )
        if any(m.name == model.name and m.id != model.id for m in settings.former_models):
            model = replace(model, has_reused_name=True)
        if settings.removed_context_tokens > model.context_tokens and model.base is None:
            model = replace(model, lost_context_tokens=settings.removed_context_tokens)
        if has_tenants and not model.shared_cache and model.base is None:
            model = replace(model, cache_secret=cache_secret)
        models.append(model)
    return replace(as_config(entries, file), models=tuple(models))


def as_config(entries: Entries, file: Config) -> Config:
    """As a file with these entries would be, for `check_rules`."""
    return replace(
        file,
        cluster=replace(file.cluster, retention_s=entries.retention_s),
        keys=tuple(Key(key.digest, key.tenant) for key in entries.keys),
        models=tuple(replace(model, api_key=model.api_key or None) for model in entries.models),
        workflows=entries.workflows,
        tenants=entries.tenants,
        trials=entries.trials,
    )


def models_lacking_secrets(entries: Entries, config: Config) -> list[str]:
    """Those that `config`, which is in force, cannot use in full."""
    return [
        model.name
        for wanted, model in zip(entries.models, config.models, strict=True)
        if _count_lacking(wanted, model)
    ]


def usable(model: Model) -> Model:
    """Without the servers for which this machine lacks a secret."""
    if not (locked := set(model.locked)):
        return model
    return replace(model, servers=tuple(url for url in model.servers if url not in locked))


def _with_plain_defaults(value: _T) -> _T:
    """The encoder leaves out only the default itself, and no value that merely equals it."""
    if isinstance(value, tuple) and value and isinstance(value[0], Struct):
        return cast(_T, tuple(map(_with_plain_defaults, value)))
    if not isinstance(value, Struct):
        return value
    given = [(field, getattr(value, field.name)) for field in fields(value)]
    plain = {
        f.name: f.default if own == f.default else _with_plain_defaults(own) for f, own in given
    }
    return replace(value, **plain)


def _by_name(entries: Iterable[_Named]) -> tuple[_Named, ...]:
    return tuple(sorted(entries, key=lambda entry: entry.name))


def _without_secrets(model: Model) -> Model:
    return replace(
        model,
        api_key=None if model.api_key is None else "",
        queries=only_fingerprints(model.queries),
        quality_url=_cut_query(model.quality_url),
        servers_dns=_cut_query(model.servers_dns),
        id=0,
        locked=(),
        has_reused_name=False,
        lost_context_tokens=0,
        cache_secret=None,
    )


def _cut_query(url: str | None) -> str | None:
    return url and "".join(url.partition("?")[:2])


def _count_lacking(wanted: Model, model: Model) -> int:
    """How many of the committed servers and sources `model`, which is in force, cannot use."""
    return len(model.locked) + _sources(model).count(None) - _sources(wanted).count(None)


def _sources(model: Model) -> tuple[str | None, str | None]:
    return model.servers_file, model.servers_dns


def _with_own_secrets(model: Model, own: Model, salt: bytes) -> Model:
    urls = own_urls(model, own, salt)
    needs_key, given = model.api_key is not None, {*urls, *(set(own.servers) - own.queries.keys())}
    locked = model.queries.keys() - urls.keys()
    if needs_key:
        locked |= set(model.servers) - (given if own.api_key else set())
    servers_file = model.servers_file and (
        own.servers_file or (None if needs_key else model.servers_file)
    )
    servers_dns = model.servers_dns
    if servers_dns and (own.servers_dns or needs_key or servers_dns.endswith("?")):
        servers_dns = own.servers_dns
    quality_url, is_shut_out = model.quality_url, needs_key and not own.api_key
    if quality_url and quality_url.endswith("?"):
        if _cut_query(own.quality_url) == quality_url:
            quality_url = own.quality_url
        else:
            is_shut_out = True
    if is_shut_out:
        locked, servers_file, servers_dns = set(model.servers), None, None
    # Another machine's file may have dropped a key that the servers still want.
    is_all_own = given.issuperset(model.servers) and all(
        source in (None, *_sources(own)) for source in (servers_file, servers_dns)
    )
    return replace(
        model,
        api_key=own.api_key if needs_key or is_all_own else None,
        queries={name: name for name in model.queries} | urls,
        quality_url=quality_url,
        servers_file=servers_file,
        servers_dns=servers_dns,
        locked=tuple(sorted(locked)),
    )
