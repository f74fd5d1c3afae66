"""Seeded histories of edits, in which any earlier file may be put back on any node."""

import random
from itertools import count

import pytest
from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.rules import check_rules
from keelhaul.config.schema import Config, Cost, Model, Node, Tenant
from keelhaul.settings import changes
from keelhaul.settings.secrets import as_config, declared, in_force, usable

SALT = b"salt"
NODES = (Node("a", "127.0.0.1:1", "127.0.0.1:2"),)


def new_pool(draw, name, number):
    """Its `context_tokens` is its number, and every address and key of it holds that too."""
    where = draw.choice(
        [
            {"servers": (f"http://pool-{number}./v1",), "api_key": f"pool-{number}."},
            {"servers": tuple(f"http://gateway/v1?at=pool-{number}.{n}" for n in range(2))},
            {"servers_file": f"/pool-{number}."},
        ]
    )
    return Model(name, model=draw.choice("xy"), context_tokens=number, **where)


def edited(draw, file, numbers):
    models, allowed = list(file.models), file.models_of("acme")
    place = draw.randrange(len(models))
    old, free = models[place], [name for name in "abcdef" if name not in [m.name for m in models]]
    kind = draw.choice(["add", "remove", "rename", "listed_only", "budget", "tenant", "slots"])
    if kind == "add" and len(free) > 1:
        models.insert(place, new_pool(draw, draw.choice(free), next(numbers)))
    elif kind == "remove" and len(models) > 1:
        del models[place]
        allowed = allowed and tuple(name for name in allowed if name != old.name)
    elif kind == "rename":
        models[place] = new = replace(old, name=draw.choice(free))
        allowed = allowed and tuple(new.name if name == old.name else name for name in allowed)
    elif kind == "listed_only":
        models[place] = replace(old, listed_only=not old.listed_only)
    elif kind == "budget":
        models[place] = replace(old, cost=Cost(1.0, 1.0), budget_per_day=draw.choice([1.0, 9.0]))
    elif kind == "tenant":
        allowed = draw.choice([None, tuple(m.name for m in models if draw.random() < 0.5)])
    else:
        models[place] = replace(old, slots=old.slots + 1)
    return Config(NODES, tuple(models), tenants=(Tenant("acme", models=allowed),))


def reload(settings, last, read):
    def check(entries):
        check_rules(as_config(entries, read))

    return changes.reloaded(settings, declared(last, SALT), declared(read, SALT), check)


def histories(seed):
    """Yields the settings before and after each `apply`, and all the files so far."""
    draw, numbers = random.Random(seed), count(1)
    files = [Config(NODES, tuple(new_pool(draw, name, next(numbers)) for name in "ab"))]
    entries = declared(files[0], SALT)
    settings = changes.with_fingerprints_of(changes.first_settings(b"", SALT, entries), entries)
    while len(files) < 12:
        file = edited(draw, edited(draw, files[-1], numbers), numbers)
        pools = {(m.name, m.model): m.context_tokens for m in files[-1].models}
        if any(pools.get((m.name, m.model)) not in (None, m.context_tokens) for m in file.models):
            # A pool that takes another's name and `model` at once is that one, moved.
            continue
        try:
            after = changes.applied(settings, declared(file, SALT), shorten_retention=False)
        except ConfigError as error:
            assert "takes the place of" in str(error)
            continue
        files.append(file)
        yield draw, settings, after, files
        settings = after


def by_location(settings):
    return {
        model.servers_file or next(iter(model.queries.values()), None) or model.servers[0]: model
        for model in settings.entries.models
    }


@pytest.mark.parametrize("seed", range(20))
def test_no_two_files_loosen_a_limit(seed):
    for draw, _, settings, files in histories(seed):
        after = reload(settings, draw.choice(files), draw.choice(files)).settings
        had, limit = by_location(settings), files[-1].models_of("acme")
        allowed = as_config(after.entries, files[-1]).models_of("acme")
        for location, model in by_location(after).items():
            old = had[location]
            assert model.listed_only or not old.listed_only
            assert old.cost is None or model.budget_per_day <= old.budget_per_day
            assert limit is None or old.name in limit or model.name not in allowed


@pytest.mark.parametrize("seed", range(20))
def test_an_older_file_gives_no_model_anothers_key_or_servers(seed):
    for draw, _, settings, files in histories(seed):
        for model in map(usable, in_force(settings, draw.choice(files)).models):
            own = [model.api_key, model.servers_file, *map(model.address, model.servers)]
            assert all(f"pool-{model.context_tokens}." in each for each in own if each)


@pytest.mark.parametrize("seed", range(20))
def test_the_file_that_was_applied_changes_nothing_at_a_reload(seed):
    for draw, _, settings, files in histories(seed):
        again = reload(settings, draw.choice(files), files[-1])
        assert again.settings is settings and not again.left_out


@pytest.mark.parametrize("seed", range(20))
def test_a_reload_commits_the_whole_edit_or_says_that_it_did_not(seed):
    for _, before, _, files in histories(seed):
        after = reload(before, files[-2], files[-1])
        differs = changes.differences(after.settings.entries, declared(files[-1], SALT))
        assert bool(differs) == bool(after.left_out)
