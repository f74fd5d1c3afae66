"""Takes the secrets out of what is committed, and puts a machine's own back in.

A committed model says only *that* a secret is needed: its `api_key` is empty, a server is among its
`queries` with an empty address, or another of its URLs ends in a bare `?`. A machine sends a secret
only to the servers that its own file gives with it, so no change of the settings can draw one to
another address.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TypeVar, cast

from msgspec import Struct
from msgspec.structs import fields, replace

from keelhaul.config.schema import Config, Key, Model, Tenant, Workflow
from keelhaul.jobs.trials import Trial
from keelhaul.settings.keys import hashed_keys
from keelhaul.settings.schema import Entries

_T = TypeVar("_T")
_Named = TypeVar("_Named", Workflow, Tenant, Trial)


def declared(file: Config, salt: bytes) -> Entries:
    return normalized(
        Entries(
            with_queries_apart(file.models),
            file.cluster.retention_s,
            hashed_keys(file.keys, salt),
            file.workflows,
            file.tenants,
            file.trials,
        )
    )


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


def with_queries_apart(models: Sequence[Model]) -> tuple[Model, ...]:
    """Names each server by its URL without the query, and keeps the whole URL in `queries`.

    Servers that differ only in their queries are numbered within their models.
    """
    bases = Counter(url.partition("?")[0] for model in models for url in model.servers)
    return tuple(_with_queries_apart(model, bases) for model in models)


def in_force(entries: Entries, file: Config) -> Config:
    """The file, with the cluster's entries in place of its own. A key's `token` is its digest."""
    own = with_queries_apart(file.models)
    models = tuple(_with_own_secrets(model, _own_entry(model, own)) for model in entries.models)
    return replace(as_config(entries, file), models=models)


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
        if model.locked or _sources(model).count(None) > _sources(wanted).count(None)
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


def _with_queries_apart(model: Model, bases: Counter[str]) -> Model:
    names, queries = {}, dict(model.queries)
    for url in model.servers:
        base, has_query, _ = url.partition("?")
        if has_query and url not in model.queries:
            name = (
                base if bases[base] == 1 else f"{base}?{model.name.encode().hex()}-{len(queries)}"
            )
            names[url], queries[name] = name, url
    if not names:
        return model
    servers, draining = (
        tuple(names.get(url, url) for url in urls) for urls in (model.servers, model.draining)
    )
    return replace(model, servers=servers, draining=draining, queries=queries)


def _without_secrets(model: Model) -> Model:
    return replace(
        model,
        api_key=None if model.api_key is None else "",
        queries=dict.fromkeys(model.queries, ""),
        quality_url=_cut_query(model.quality_url),
        servers_dns=_cut_query(model.servers_dns),
        id=0,
        locked=(),
    )


def _cut_query(url: str | None) -> str | None:
    return url and "".join(url.partition("?")[:2])


def _sources(model: Model) -> tuple[str | None, str | None]:
    return model.servers_file, model.servers_dns


def _own_entry(model: Model, own: Sequence[Model]) -> Model:
    """The file may be from before or after a model was renamed."""
    servers = set(model.servers)
    return max(
        (each for each in own if each.name == model.name or each.asked_for == model.asked_for),
        key=lambda each: (len(servers.intersection(each.servers)), each.name == model.name),
        default=Model(model.name),
    )


def _with_own_secrets(model: Model, own: Model) -> Model:
    needs_key, given = model.api_key is not None, set(own.servers)
    locked = model.queries.keys() - own.queries.keys()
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
        queries={url: own.queries.get(url, url) for url in model.queries}
        | {url: own.queries[url] for url in model.servers if url in own.queries},
        quality_url=quality_url,
        servers_file=servers_file,
        servers_dns=servers_dns,
        locked=tuple(sorted(locked)),
    )
