"""An output is recorded under a model only if nothing shows that another wrote it."""

import json

import msgspec
import pytest

from keelhaul.backends.listings import other_model
from keelhaul.config.schema import Model
from keelhaul.routing.model_ids import IdTable, ModelIds

SMALL, LARGE = Model("small", ("s",)), Model("large", ("a", "b"))
LEGAL = Model("legal", ("s",), base="small")
MODELS = SMALL, LARGE, LEGAL


def answered(*replies):
    ids = ModelIds()
    assert all(ids.accepts(*reply, MODELS) for reply in replies)
    return ids


@pytest.mark.parametrize("new_id", ["small", "tiny"])
def test_a_reload_accepts_no_later_change(new_id):
    ids = answered((LARGE, "a", "big"))
    ids.note_reload(MODELS)
    assert not ids.accepts(LARGE, "a", new_id, MODELS)
    ids.note_reload(MODELS)
    assert ids.accepts(LARGE, "a", new_id, MODELS)
    assert not ids.accepts(LARGE, "a", "big", MODELS)


@pytest.mark.parametrize(("new_id", "is_covered"), [("big-2", True), ("small", False)])
def test_consent_covers_the_same_change_on_other_servers_unless_to_another_model(
    new_id, is_covered
):
    ids = answered((LARGE, "a", "big"), (LARGE, "b", "big"))
    assert not ids.accepts(LARGE, "a", new_id, MODELS)
    ids.note_reload(MODELS)
    assert not ids.accepts(LARGE, "b", "tiny", MODELS)
    assert ids.accepts(LARGE, "b", new_id, MODELS) == is_covered


def test_a_first_id_under_which_another_model_has_answered_needs_consent():
    ids = answered((SMALL, "s", "model.gguf"))
    assert not ids.accepts(LARGE, "a", "model.gguf", MODELS)
    assert ids.change(LARGE, "a") == ("large", "model.gguf")
    ids.note_reload(MODELS)
    assert ids.accepts(LARGE, "a", "model.gguf", MODELS)


def test_no_reload_lets_a_base_answer_for_its_adapter():
    ids = answered((SMALL, "s", "qwen.gguf"))
    for _ in range(2):
        assert not ids.accepts(LEGAL, "s", "qwen.gguf", MODELS)
        ids.note_reload(MODELS)
    assert ids.accepts(LEGAL, "s", "legal", MODELS)


def test_a_table_of_0_6_keeps_the_ids_from_before_its_last_reload():
    stored = b'[3, [[["large", "a"], [2, 1, "big", "big", "big", false]]]]'
    ids = ModelIds()
    ids.merge(msgspec.json.decode(stored, type=IdTable))
    assert [ids.accepts(LARGE, "a", each, MODELS) for each in ("tiny", "big")] == [False, True]


def listed(model, owner, *cards):
    data = [{"id": id, "parent": parent, "owned_by": owner} for id, parent in cards]
    return other_model(json.dumps({"data": data}).encode(), model, MODELS)


@pytest.mark.parametrize(
    ("asked", "owner", "base", "adapter", "is_sound"),
    [
        ("legal", "vllm", "qwen", "legal", True),
        ("legal", "sglang", "qwen", "legal", False),
        ("qwen:legal", "sglang", "qwen", "legal", True),
        ("small:legal", "sglang", "small", "legal", True),
        ("qwen:legal", "sglang", "qwen", "medical", False),
        ("small:legal", "sglang", "large", "legal", False),
    ],
)
def test_a_list_shows_whether_an_adapter_would_run(asked, owner, base, adapter, is_sound):
    model = Model("legal", base="small", model=asked)
    other = listed(model, owner, (base, None), (adapter, base))
    assert other is None if is_sound else other.objection


@pytest.mark.parametrize(("asked", "owner"), [("big:fastest", None), ("an-alias", "a-provider")])
def test_a_gateway_is_not_taken_to_run_the_model_of_ours_that_it_lists(asked, owner):
    assert listed(Model("hosted", model=asked), owner, ("small", None), ("big", None)) is None


def test_a_roll_back_ends_the_consent():
    ids = answered((LARGE, "a", "large"), (LARGE, "b", "large"))
    for new_id in "candidate", "large":
        assert not ids.accepts(LARGE, "a", new_id, MODELS)
        ids.note_reload(MODELS)
    assert not ids.accepts(LARGE, "b", "candidate", MODELS)


def test_a_provider_may_be_vouched_for_to_change_its_id():
    hosted = Model("hosted", ("h",), vouched_for=("changing_ids",))
    assert answered((hosted, "h", "one"), (hosted, "h", "two")).change(hosted, "h") is None


def test_an_adapter_is_refused_where_its_base_has_changed():
    ids = answered((SMALL, "s", "small"), (LEGAL, "s", "legal"))
    assert not ids.accepts(SMALL, "s", "pretrained", MODELS)
    assert not ids.accepts(LEGAL, "s", "legal", MODELS)


@pytest.mark.parametrize("listed", ["small", "small.gguf"])
@pytest.mark.parametrize("order", [1, -1])
def test_a_base_with_an_alias_serves_beside_its_adapter_until_it_is_swapped(listed, order):
    ids = ModelIds()
    for model, model_id in [(SMALL, "org/small"), (LEGAL, "legal")][::order] * 2:
        assert ids.accepts(model, "s", model_id, MODELS, listed)
    assert ids.change(SMALL, "s") is None
    assert not ids.accepts(LEGAL, "s", "legal", MODELS, "tiny")
    assert ids.change(SMALL, "s") == (listed, "tiny")
    ids.note_reload(MODELS)
    assert ids.accepts(LEGAL, "s", "legal", MODELS, "tiny")


def test_a_swap_shows_in_the_first_list_after_a_reply_of_the_base():
    assert not answered((SMALL, "s", "small")).accepts(LEGAL, "s", "legal", MODELS, "tiny")


@pytest.mark.parametrize("listed", ["tiny", None])
def test_a_swap_shows_in_the_first_reply_of_the_base_after_a_list(listed):
    ids = ModelIds()
    assert ids.accepts(LEGAL, "s", "legal", MODELS, "small")
    assert not ids.accepts(SMALL, "s", "tiny", MODELS, listed)
    ids.note_reload(MODELS)
    assert ids.accepts(SMALL, "s", "tiny", MODELS, listed)
