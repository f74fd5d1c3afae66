"""Which models a step may use."""

from keelhaul.config.permitted import permitted_ranks, step_objection
from keelhaul.config.schema import Model
from keelhaul.jobs.request import StepRequest


def test_a_stored_step_runs_without_an_option_that_no_model_may_list():
    models = [Model("small", ("http://127.0.0.1:1",))]
    step = StepRequest(instruction="Go.", sampling={"n": 1})
    assert permitted_ranks(step, models) == [0]
    assert step_objection(step, models) is not None
