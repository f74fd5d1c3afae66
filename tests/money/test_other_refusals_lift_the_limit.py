"""A refused value of `max_tokens` lifts no later limit, however it is worded."""

import pytest
from money.test_limit_renamed_overspends import BUDGET, providers_bill

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


@pytest.mark.parametrize(
    "text",
    [
        "max_tokens={} is not supported by this model.",
        "Unsupported value for max_tokens.",
        "Such a max_tokens is not allowed.",
    ],
)
def test_a_refused_value_does_not_lift_every_limit(tmp_path, text):
    assert providers_bill(tmp_path, text) <= BUDGET


@pytest.mark.control
def test_control_the_value_stands_apart(tmp_path):
    assert 0 < providers_bill(tmp_path, "max_tokens {} is not supported by this model.") <= BUDGET
