"""Which models of new settings are those of the old."""

import random

import pytest

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Model
from keelhaul.settings.changes import applied, first_settings
from keelhaul.settings.schema import Entries


def entries(text):
    """Each word is a model's name, the id that it is asked for by, and its servers' letters."""
    words = [word.split(":") for word in text.split()]
    return Entries(tuple(Model(name, tuple(at), id or None) for name, id, at in words), 1.0)


def ids_after(*files, read=entries, own=()):
    """The last file's ids, numbered in the order in which they first appeared."""
    settings = first_settings(b"", b"", read(files[0]))
    seen = [model.id for model in settings.entries.models]
    for file in files[1:]:
        settings = applied(settings, read(file), shorten_retention=False, own=own)
        seen += [model.id for model in settings.entries.models if model.id not in seen]
    return [seen.index(model.id) + 1 for model in settings.entries.models]


def discovered(text):
    """As `entries`, with the path of a `servers_file` in place of the servers."""
    words = [word.split(":") for word in text.split()]
    return Entries(tuple(Model(name, model=id, servers_file=at) for name, id, at in words), 1.0)


@pytest.mark.parametrize(
    ("files", "ids"),
    [
        (["s:8b:A l:70b:B", "s:8b:AC l:70b:D"], [1, 2]),
        (["s:8b:AC l:70b:B", "s:8b:A l:70b:BC"], [1, 2]),
        (["s:8b:A l:70b:B", "l:8b:A s:70b:B"], [1, 2]),
        (["s:8b:A l:70b:B", "s:8b:A m:70b:B l:405b:C"], [1, 2, 3]),
        (["s:8b:A l:70b:B", "s:8b:A l:70b-v2:B"], [1, 2]),
        (["s:8b:A l:70b:B", "s:8b:A", "s:8b:A l:70b:B"], [1, 2]),
        (["s:8b:A l:70b:B", "s:8b:A l:wrong:B", "s:8b:A l:70b:B"], [1, 2]),
        (["s:any:A l:any:B", "s2:any:A l2:any:B"], [1, 2]),
    ],
)
def test_a_model_keeps_its_id(files, ids):
    assert ids_after(*files) == ids


@pytest.mark.parametrize(
    ("files", "ids"),
    [
        # The ids and the servers disagree about which is which.
        (["s:8b:A l:70b:B", "s:70b:A l:8b:B"], [3, 4]),
        (["s::A l::B", "l::A s::B"], [3, 4]),
        (["s:any:A l:any:B", "l:any:A s:any:B"], [3, 4]),
        (["l::A", "m::A l::B"], [2, 3]),
        # It is upgraded to what another model was.
        (["s:8b:A l:70b:B", "s:8b:A l:405b:B", "s:70b:A l:405b:B"], [3, 2]),
    ],
)
def test_one_that_is_in_doubt_gets_a_new_id_until_the_change_is_undone(files, ids):
    assert ids_after(*files) == ids
    assert ids_after(*files, files[0]) == ids_after(files[0])


def test_however_models_are_renamed_removed_and_ordered_an_id_means_one_model():
    draw = random.Random(1)
    for _ in range(300):
        settings, meanings = None, {}
        for _ in range(8):
            real = draw.sample("ABCDE", draw.randint(1, 4))
            named = zip(draw.sample("pqrst", len(real)), real, strict=True)
            file = entries(" ".join(f"{name}:{each}:{each}" for name, each in named))
            if settings is None:
                settings, known = first_settings(b"", b"", file), set()
            else:
                settings = applied(settings, file, shorten_retention=False)
            for model in settings.entries.models:
                # One that was never seen, under a known name, is an upgrade of that name's model.
                if model.model not in known:
                    meanings.setdefault(model.id, set()).add(model.model)
                assert model.model in meanings.setdefault(model.id, {model.model})
            known |= set(real)


@pytest.mark.parametrize("read", [entries, discovered])
@pytest.mark.parametrize("between", [[], ["s:8b:A"]])
@pytest.mark.parametrize("later", ["hosted:70b:C", "l:gpt:C", "hosted:gpt:B"])
def test_a_model_that_differs_in_two_marks_is_another(later, between, read):
    assert ids_after("s:8b:A l:70b:B", *between, f"s:8b:A {later}", read=read) == [1, 3]


def test_a_discovered_model_is_known_by_its_source():
    assert ids_after("s:any:/s l:any:/l", "s:any:/s long:any:/l", read=discovered) == [1, 2]
    moved = discovered("s:any:/s l:any:/moved").models
    files = "s:any:/s l:any:/l", "s:any:/s long:any:/moved"
    assert ids_after(*files, read=discovered, own=moved) == [1, 2]
    with pytest.raises(ConfigError, match='write "/l"'):
        ids_after(files[0], "s:any:/home/s long:any:/home/l", read=discovered)


def test_settings_that_begin_again_give_no_id_to_another_model():
    (lost,) = first_settings(b"old", b"", entries("local::A")).entries.models
    hosted, local = first_settings(b"new", b"", entries("hosted::B local::A")).entries.models
    assert hosted.id != lost.id == local.id
