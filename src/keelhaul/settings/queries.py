"""How the settings tell apart servers whose URLs have queries, without holding those queries.

A query may hold a key, so such a server is committed under a name without it. Beside the name is a
fingerprint: a short salted hash of each parameter. A machine finds the server in its own file by
the parameters in which a model's servers at one address differ. The others are the machine's own.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.settings.keys import digest_of
from keelhaul.settings.schema import Entries

# Enough to tell parameters apart, and too few to work a key out from.
_DIGITS = 10
_FINGERPRINT = re.compile(rf"[0-9a-f]{{{_DIGITS}}}(&[0-9a-f]{{{_DIGITS}}})*")


def with_queries_apart(models: Sequence[Model]) -> tuple[Model, ...]:
    """Names each server by its URL without the query, and keeps the whole URL in `queries`.

    Servers that differ only in their queries are numbered within their models.
    """
    bases = Counter(base_of(url) for model in models for url in model.servers)
    return tuple(_with_queries_apart(model, bases) for model in models)


def base_of(url: str) -> str:
    return url.partition("?")[0]


def renamed(model: Model, name: str) -> Model:
    """The model under another name, which the names of its numbered servers hold too."""
    old, new = _numbering(model.name), _numbering(name)
    names = {server: server.replace(old, new) for server in model.queries}
    queries = {names[server]: query for server, query in model.queries.items()}
    return replace(_with_server_names(model, names), name=name, queries=queries)


def with_fingerprints(model: Model, salt: bytes) -> Model:
    """Puts a fingerprint in place of each whole URL in `queries`."""
    return replace(model, queries={n: _fingerprint(url, salt) for n, url in model.queries.items()})


def only_fingerprints(queries: Mapping[str, str]) -> dict[str, str]:
    return {name: each if _FINGERPRINT.fullmatch(each) else "" for name, each in queries.items()}


def with_fingerprints_from(own: Sequence[Model], entries: Entries) -> Entries:
    """Fills in those that are missing, from the `own` entries that list the same servers."""
    known = {(model.name, model.servers, *model.queries): model.queries for model in own}
    models = []
    for model in entries.models:
        queries = known.get((model.name, model.servers, *model.queries), model.queries)
        models.append(model if _has_fingerprints(model) else replace(model, queries=queries))
    return replace(entries, models=tuple(models))


def have_other_queries(first: Model, second: Model) -> bool:
    """Whether the same names stand for other servers in the two."""
    if not (_has_fingerprints(first) and _has_fingerprints(second)):
        return False
    return _telling_parts(first) != _telling_parts(second)


def still_listed(names: Sequence[str], old: Model, new: Model) -> tuple[str, ...]:
    """What these servers of the `old` entry are called in the `new` one, if it has them."""
    if not (_has_fingerprints(old) and _has_fingerprints(new)):
        return tuple(name for name in names if name in new.servers)
    telling, found = _telling_parts(old), [name for name in names if name not in old.queries]
    for name in [name for name in names if name in old.queries]:
        found += [
            other
            for other, fingerprint in new.queries.items()
            if base_of(other) == base_of(name) and telling[name] <= _parts(fingerprint)
        ]
    return tuple(name for name in found if name in new.servers)


def servers_lost_by_query(old: Model, new: Model) -> set[str]:
    """Those of several at one address that `new` lacks, each with the parts that told it apart."""
    if not (_has_fingerprints(old) and _has_fingerprints(new)):
        return set()
    telling = _telling_parts(old).items()
    servers = {f"{base_of(name)}?{'&'.join(sorted(parts))}" for name, parts in telling if parts}
    return {server for server in servers if not has_server(new, server)}


def has_server(model: Model, server: str) -> bool:
    """`server` is as `servers_lost_by_query` gives it."""
    base, _, telling = server.partition("?")
    own = (each for name, each in model.queries.items() if base_of(name) == base)
    return any(_parts(telling) <= _parts(each) for each in own)


def own_urls(committed: Model, own: Model, salt: bytes) -> dict[str, str]:
    """By a committed server's name: the URL with a query that this machine's entry has for it."""
    plain = set(committed.servers) - committed.queries.keys()
    found = {name: url for name, url in own.queries.items() if name in plain}
    if not _has_fingerprints(committed):
        # Release 0.6.0 committed only numbers, which mean nothing in a list of another length.
        ours, theirs = (Counter(map(base_of, each.queries)) for each in (own, committed))
        names = [name for name in committed.queries if ours[base_of(name)] == theirs[base_of(name)]]
        return found | {name: own.queries[name] for name in names if name in own.queries}
    varying = _varying_parts(committed)
    alike = defaultdict[tuple[str, frozenset[str]], dict[str, frozenset[str]]](dict)
    for url in own.queries.values():
        base, parts = base_of(url), _parts(_fingerprint(url, salt))
        alike[base, parts.intersection(varying.get(base, ()))][url] = parts
    for name, telling in _telling_parts(committed).items():
        wanted = _parts(committed.queries[name])
        common = {url: len(parts & wanted) for url, parts in alike[base_of(name), telling].items()}
        most = max(common.values(), default=0)
        best = [url for url, count in common.items() if count == most]
        if len(best) == 1:
            found[name] = best[0]
    return found


def _with_queries_apart(model: Model, bases: Counter[str]) -> Model:
    names, queries = {}, dict(model.queries)
    for url in model.servers:
        base, has_query, _ = url.partition("?")
        if has_query and url not in model.queries:
            name = base if bases[base] == 1 else f"{base}{_numbering(model.name)}{len(queries)}"
            names[url], queries[name] = name, url
    return replace(_with_server_names(model, names), queries=queries) if names else model


def _numbering(model_name: str) -> str:
    return f"?{model_name.encode().hex()}-"


def _with_server_names(model: Model, names: Mapping[str, str]) -> Model:
    servers, draining = (
        tuple(names.get(url, url) for url in urls) for urls in (model.servers, model.draining)
    )
    return replace(model, servers=servers, draining=draining)


def _fingerprint(url: str, salt: bytes) -> str:
    parameters = url.partition("?")[2].split("&")
    return "&".join(digest_of(f"?{each}", salt)[:_DIGITS] for each in parameters)


def _has_fingerprints(model: Model) -> bool:
    return all(model.queries.values())


def _parts(fingerprint: str) -> frozenset[str]:
    return frozenset(fingerprint.split("&"))


def _varying_parts(model: Model) -> dict[str, frozenset[str]]:
    """By address: the parameters that only some of the model's servers there have."""
    groups = defaultdict[str, list[frozenset[str]]](list)
    for name, fingerprint in model.queries.items():
        groups[base_of(name)].append(_parts(fingerprint))
    return {
        base: first.union(*others) - first.intersection(*others)
        for base, (first, *others) in groups.items()
    }


def _telling_parts(model: Model) -> dict[str, frozenset[str]]:
    varying = _varying_parts(model)
    return {name: _parts(each) & varying[base_of(name)] for name, each in model.queries.items()}
