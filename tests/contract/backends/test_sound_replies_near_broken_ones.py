"""Sound replies that are near to broken ones, on real nodes."""

import time

import pytest
from support.model_servers import (
    PAID,
    answer,
    chats,
    chunk,
    limit_of,
    model,
    price,
    provider,
    refusal,
)
from support.open_bugs import open_bug
from support.releases import release
from support.scripted_server import DONE, streamed
from support.site import Site, endings


def spent_on_a_cached_prompt(folder, **more):
    """12 tokens a sentence, in 65 characters. The total shows that the prompt holds the cache."""
    text = "The committee reviewed each report before the board made changes. " * 800
    usage = {"prompt_tokens": 9620, "completion_tokens": 2, "total_tokens": 9622}
    usage |= {"prompt_tokens_details": {"cached_tokens": 6400}, **more}
    with Site(folder) as site:
        gateway = provider(site, lambda _: answer("hosted", "Hi there", usage=usage))
        site.form(["n1"], models=(model("hosted", gateway, **PAID),))
        assert site.chat("hosted", text)[1]["usage"]["prompt_tokens"] == 9620
        return site.spent("hosted")


def test_a_cached_prompt_under_both_names_counts_once(tmp_path):
    more = {"cache_read_input_tokens": 6400, "cache_creation_input_tokens": 0}
    assert spent_on_a_cached_prompt(tmp_path, **more) == pytest.approx(price(9620, 2))


@pytest.mark.heavy
@pytest.mark.control
def test_control_a_cached_prompt_under_one_name(tmp_path):
    assert spent_on_a_cached_prompt(tmp_path) == pytest.approx(price(9620, 2))


def ending_at_a_capped_provider(folder, advice):
    def chat(body):
        if (limit := limit_of(body)) > 4096:
            return refusal(400, f"max_tokens {limit} exceeds your plan's limit of 4096. {advice}")
        return answer("only", "Fine")

    with Site(folder) as site:
        site.form(["n1"], models=(model("only", provider(site, chat), context_tokens=128_000),))
        return endings([site.run_job()])


def test_a_refusal_of_a_high_limit_is_no_plea_for_a_higher_one(tmp_path):
    assert ending_at_a_capped_provider(tmp_path, "Upgrade for a higher max_tokens.") == {"Fine": 1}


@pytest.mark.heavy
@pytest.mark.control
def test_control_a_refusal_without_advice(tmp_path):
    assert ending_at_a_capped_provider(tmp_path, "") == {"Fine": 1}


def ending_after_an_upgrade(folder, opening_id, **fields):
    text = chunk("v1", {"content": "Hi."}), chunk("v1", None, "stop"), DONE
    script = streamed(chunk(opening_id, {"role": "assistant"}), *text)
    with Site(folder) as site:
        gateway = provider(site, lambda _: script)
        file = site.file(["n1"], "n1", models=(model("large", gateway),))
        site.start("n1", file=file, command=release("0.6.0"))
        site.wait_ready("n1")
        assert site.run_job()["output"] == "Hi."
        time.sleep(2)
        site.stop("n1")
        site.file(["n1"], "n1", models=(model("large", gateway, **fields),))
        site.start("n1")
        site.wait_ready("n1")
        return endings([site.run_job()])


@pytest.mark.heavy
@open_bug("J122", "got {'failed: unusable_output': 1}")
def test_a_gateway_that_opens_under_the_asked_id_survives_the_upgrade(tmp_path):
    ended = ending_after_an_upgrade(tmp_path, "large")
    assert ended == {"Hi.": 1}, f"expected an answer, got {dict(ended)}"


@pytest.mark.heavy
@pytest.mark.control
def test_control_a_gateway_with_one_id_survives_the_upgrade(tmp_path):
    assert ending_after_an_upgrade(tmp_path, "v1") == {"Hi.": 1}


@pytest.mark.heavy
def test_that_gateway_survives_the_upgrade_if_it_is_vouched_for(tmp_path):
    assert ending_after_an_upgrade(tmp_path, "large", vouched_for=("changing_ids",)) == {"Hi.": 1}


def bill_with_a_cache_apart(folder, text):
    """The prompt has 11,000 tokens, of which `prompt_tokens` leaves 5,000 out."""
    usage = {"prompt_tokens": 6000, "completion_tokens": 2, "total_tokens": 6002}
    script = answer("hosted", "Hi there", usage=usage | {"cache_creation_input_tokens": 5000})
    with Site(folder) as site:
        gateway = provider(site, lambda _: script)
        site.form(["n1"], models=(model("hosted", gateway, **PAID | {"budget_per_day": 1.0}),))
        for _ in range(60):
            if site.run_job(text, max_tokens=50, job={"timeout_s": 4})["status"] != "completed":
                break
        return len(chats(gateway)) * price(11_000, 2)


def test_a_cache_that_is_counted_apart_is_charged_for_dense_text(tmp_path):
    assert bill_with_a_cache_apart(tmp_path, "委员会审查了每份报告。" * 1000) <= 1.0


@pytest.mark.heavy
@pytest.mark.control
def test_control_it_is_charged_for_english(tmp_path):
    assert (
        0.5
        < bill_with_a_cache_apart(tmp_path, "The board read each of the reports. " * 1220)
        <= 1.0
    )


def second_ending_behind_a_proxy(folder, **fields):
    """Some releases of Ollama count only what was not cached, and LiteLLM hides the fingerprint."""
    counts = iter([1000])

    def chat(_):
        usage = {"prompt_tokens": next(counts, 12), "completion_tokens": 1}
        return answer("only", "Fine", usage=usage)

    with Site(folder) as site:
        site.form(["n1"], models=(model("only", provider(site, chat), **fields),))
        system = "Keep to the rules of the house. " * 120
        assert site.run_job("One?", system=system)["output"] == "Fine"
        return endings([site.run_job("Two?", system=system)])


@open_bug("J121", "got {'failed: context_exceeded': 1}")
def test_a_cached_system_prompt_is_no_cut(tmp_path):
    ended = second_ending_behind_a_proxy(tmp_path)
    assert ended == {"Fine": 1}, f"expected an answer, got {dict(ended)}"


def test_control_low_counts_are_vouched_for(tmp_path):
    assert second_ending_behind_a_proxy(tmp_path, vouched_for=("low_prompt_counts",)) == {"Fine": 1}


def ending_of_a_reasoner(folder, **step):
    plea = "Could not finish the message because max_tokens or model output limit was reached."

    def chat(body):
        if limit_of(body) < 10_000:
            return refusal(400, f"{plea} Please try again with higher max_tokens.")
        return answer("only", "Fine")

    with Site(folder) as site:
        site.form(["n1"], models=(model("only", provider(site, chat), context_tokens=128_000),))
        return endings([site.run_job(**step)])


@pytest.mark.parametrize("limit", [50, 9000])
def test_a_steps_own_low_limit_is_no_overflow(tmp_path, limit):
    assert ending_of_a_reasoner(tmp_path, max_tokens=limit) == {"failed: unusable_output": 1}


@pytest.mark.heavy
@pytest.mark.control
def test_control_the_default_limit_grows(tmp_path):
    assert ending_of_a_reasoner(tmp_path) == {"Fine": 1}


ADDRESS = {"type": "object", "properties": {"city": {"type": "string"}}}


def status_of_a_null_argument(folder, schema):
    parameters = {"required": ["to"], "properties": {"to": schema}, "$defs": {"A": ADDRESS}}
    tool = {"type": "function", "function": {"name": "send", "parameters": parameters}}
    call = {"index": 0, "id": "c1", "function": {"name": "send", "arguments": '{"to": null}'}}
    script = answer("only", "", finish="tool_calls", before=[{"tool_calls": [call]}])
    with Site(folder) as site:
        site.form(["n1"], models=(model("only", provider(site, lambda _: script)),))
        return site.run_job(tools=[tool])["status"]


@pytest.mark.parametrize(
    "schema",
    [
        {"allOf": [{"$ref": "#/$defs/A"}]},
        {"anyOf": [ADDRESS, {"type": "string"}]},
        {"oneOf": [ADDRESS]},
    ],
)
def test_nullable_holds_beside_a_reference_or_a_union(tmp_path, schema):
    assert status_of_a_null_argument(tmp_path, schema | {"nullable": True}) == "completed"


@pytest.mark.heavy
@pytest.mark.control
def test_control_nullable_beside_a_type(tmp_path):
    assert status_of_a_null_argument(tmp_path, ADDRESS | {"nullable": True}) == "completed"


def test_nullable_holds_in_a_branch_of_a_union(tmp_path):
    schema = {"anyOf": [ADDRESS | {"nullable": True}, {"type": "string"}]}
    assert status_of_a_null_argument(tmp_path, schema) == "completed"


def test_the_error_for_a_reply_in_doubt_names_the_setting(tmp_path):
    ids, usage = iter(["v1", "v1"]), {"prompt_tokens": 12, "completion_tokens": 1}
    with Site(tmp_path) as site:
        gateway = provider(site, lambda _: answer(next(ids, "v2"), "Fine", usage=usage))
        site.form(["n1"], models=(model("only", gateway),))
        assert site.run_job()["output"] == "Fine"
        for text, doubt in ("word " * 900, "low_prompt_counts"), ("Why?", "changing_ids"):
            assert f"{doubt} in the model's `vouched_for`" in site.run_job(text)["error"]["message"]
