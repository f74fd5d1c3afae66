"""A refused value of `max_tokens` lifts no later limit, however it is worded."""

import pytest
from support.model_servers import PAID, answer, model, price, provider, refusal, said
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

BUDGET, MOST_TOKENS = 0.5, 4096


def providers_bill(folder, refusal_text):
    """The provider does not know `max_completion_tokens`, and ignores what it does not know."""
    bill = []

    def chat(body):
        limit = body.get("max_tokens", MOST_TOKENS)
        if limit > MOST_TOKENS:
            return refusal(400, refusal_text.format(limit))
        tokens = min(limit, 4000 if "essay" in said(body) else 5)
        bill.append(price(20, tokens))
        usage = {"prompt_tokens": 20, "completion_tokens": tokens}
        finish = "length" if tokens == limit else "stop"
        return answer("hosted", f"{tokens} tokens", usage=usage, finish=finish, gap_s=1.0)

    with Site(folder) as site:
        fields = PAID | {"budget_per_day": BUDGET, "slots": 32}
        site.form(["n1"], models=(model("hosted", provider(site, chat), **fields),))
        site.chat("hosted", "Hello.", stream=True)
        site.run_jobs(32, "Write an essay.", at_once=32, max_tokens=50)
    return sum(bill)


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
