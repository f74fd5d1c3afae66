"""A step that names one model stores, and looks at, only that one."""

from msgspec.structs import replace

from keelhaul.config.permitted import models_named_by, permitted_ranks
from keelhaul.config.schema import Model
from keelhaul.jobs.request import StepRequest

BASES = tuple(Model(name, (f"http://{name}",), id=n) for n, name in enumerate("abc", 1))
MODELS = (*BASES, *(Model(f"lora{n}", (), base="b", id=10 + n) for n in range(500)))


def test_a_name_keeps_its_meaning_though_only_its_own_model_is_stored():
    step = StepRequest(models=("lora7",))
    then = models_named_by([step], MODELS)
    assert then == (("lora7", -17),)
    swapped = {"lora7": "lora8", "lora8": "lora7"}
    now = tuple(replace(each, name=swapped.get(each.name, each.name)) for each in MODELS)
    assert [now[rank].id for rank in permitted_ranks(step, now, then)] == [17]


def test_a_bound_stores_the_order_but_no_adapters():
    step = StepRequest(min_model="b")
    then = models_named_by([step], MODELS)
    assert [name for name, _ in then] == ["a", "b", "c"]
    assert permitted_ranks(step, MODELS, then) == [1, 2]


def test_a_model_that_was_removed_as_its_step_came_is_not_replaced_by_a_namesake():
    step = StepRequest(models=("c",))
    then = models_named_by([step], BASES[:2])
    assert permitted_ranks(step, (*BASES[:2], replace(BASES[2], id=9)), then) == []
