"""Which models of new settings are those of the old."""

import random

import pytest

from keelhaul.config.schema import Model
from keelhaul.settings.changes import applied, first_settings
from keelhaul.settings.schema import Entries


def entries(text):
    """Each word is a model's name, the id that it is asked for by, and its servers' letters."""
    words = [word.split(":") for word in text.split()]
    return Entries(tuple(Model(name, tuple(at), id or None) for name, id, at in words), 1.0)


def ids_after(*files):
    settings = first_settings(b"", b"", entries(files[0]))
    for file in files[1:]:
        settings = applied(settings, entries(file), shorten_retention=False)
    return [model.id for model in settings.entries.models]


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
