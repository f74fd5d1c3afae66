"""A paid model costs at most `budget_per_day` in any 24 hours, if its provider keeps to
`max_tokens` and to the prices. This one does.
"""

from support.model_servers import PAID, answer, model, price, provider, refusal, said
from support.site import Site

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
        site.form(
            ["n1"],
            models=(
                model(
                    "hosted", provider(site, chat), slots=32, **PAID | {"budget_per_day": BUDGET}
                ),
            ),
        )
        assert site.chat("hosted", "Hello.", stream=True)[0] == 200
        site.run_jobs(32, "Write an essay.", at_once=32, max_tokens=50)
    return sum(bill)


def test_a_refused_value_of_max_tokens_does_not_lift_every_limit(tmp_path):
    bill = providers_bill(tmp_path, "max_tokens must be <= 4096, and we got {} instead.")
    assert bill <= BUDGET, f"expected a bill of at most {BUDGET}, got {bill:.2f}"


def test_control_the_same_refusal_without_its_last_word(tmp_path):
    assert 0 < providers_bill(tmp_path, "max_tokens must be <= 4096, and we got {}.") <= BUDGET
