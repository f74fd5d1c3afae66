"""A request that ends with the server's usage counts as those tokens, and one that gets a 429 as
nothing (docs/paid-models.md, What counts). A stream may end with its HTTP body, and an error in a
200 stream before any token counts as its code (docs/model-servers.md).
"""

import time

import pytest
from support.model_servers import PAID, answer, chunk, model, price, provider, refusal
from support.scripted_server import DONE, END, HEAD, event, framed
from support.site import Site, endings

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def spent_and_billed(folder, chat, count, at_once):
    with Site(folder) as site:
        site.form(["n1"], models=(model("hosted", provider(site, chat), **PAID),))
        ended = endings(site.run_jobs(count, at_once=at_once, job={"deadline_s": 40}))
        return site.spent("hosted"), ended["The answer is 4."] * price(20, 4)


def usage_with_the_finish(ending):
    usage = {"prompt_tokens": 20, "completion_tokens": 4, "total_tokens": 24}
    texts = [chunk("hosted", {"content": text}) for text in ("The answer", " is 4.")]
    events = [*texts, chunk("hosted", None, "stop", usage=usage) + ending]
    return lambda body: [HEAD, *map(framed, events), END]


def four_at_once(too_many):
    ends = []

    def chat(body):
        ends[:] = [at for at in ends if at > time.monotonic()]
        if len(ends) >= 4:
            return too_many
        ends.append(time.monotonic() + 1)
        return answer("hosted", "The answer is 4.", gap_s=0.25)

    return chat


def test_usage_in_the_last_chunk_is_what_counts_without_done(tmp_path):
    spent, bill = spent_and_billed(tmp_path, usage_with_the_finish(b""), 20, 4)
    assert 0 < spent <= 1.01 * bill, f"expected `spent` to be the bill of {bill:.4f}, got {spent}"


def test_a_429_in_the_stream_costs_nothing(tmp_path):
    too_many = [HEAD, framed(event({"error": {"message": "Too many requests", "code": 429}})), END]
    spent, bill = spent_and_billed(tmp_path, four_at_once(too_many), 48, 24)
    assert 0 < spent <= 1.01 * bill, f"expected `spent` to be the bill of {bill:.4f}, got {spent}"


def test_control_the_same_stream_with_done(tmp_path):
    spent, bill = spent_and_billed(tmp_path, usage_with_the_finish(DONE), 20, 4)
    assert 0 < spent <= 1.01 * bill


def test_control_a_429_as_the_status(tmp_path):
    spent, bill = spent_and_billed(
        tmp_path, four_at_once(refusal(429, "Too many requests")), 48, 24
    )
    assert 0 < spent <= 1.01 * bill
