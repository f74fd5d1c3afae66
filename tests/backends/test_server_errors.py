"""An error gives the router its evidence, and a tenant no secret or address."""

import base64
import email.utils
import time

import pytest
from support.scripted_server import event, reply, streamed

from keelhaul.backends.faults import status_error
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Fault

KEY = "sk-proj-Zq7xWvutHorseBattery9Kjm"
MODEL = Model(name="small", servers=("http://gpubox:8431/v1?code=plumtree",), api_key=KEY)


def failure(wording, status=400):
    return status_error(status, wording.encode()).failure(MODEL, 8192)


@pytest.mark.parametrize(
    "private",
    [
        *(KEY, f"{KEY[:10]}****{KEY[-4:]}", f"...{KEY[-3:]}", KEY[-3:], "HorseBattery", "horse"),
        *(base64.b64encode(KEY.encode()).decode(), KEY.encode().hex(), "plumtree"),
        *("sk-another0key", "gpubox", "gpubox:8431", "8431", "http://gpubox:8431/v1"),
        *("10.0.0.7", "[fe80::1]:80", "vllm-3.internal", "host='upstream'", "localhost"),
    ],
)
@pytest.mark.parametrize("quotes", ["{}", "'{}'", "({}),"])
def test_no_part_of_a_secret_or_an_address_is_shown(private, quotes):
    message = failure(f"Could not use {quotes.format(private)} just now").message
    assert message == "HTTP 400: Could not use [hidden] just now"


def test_a_name_after_host_or_port_is_hidden_too():
    assert failure("No route to host upstream port 9000").message.count("[hidden]") == 2


def test_an_ordinary_explanation_is_kept():
    wording = (
        "Invalid 'response_format.json_schema': top_p must be in (0, 1], got 1.5 (BadRequestError)"
    )
    assert failure(wording).message == f"HTTP 400: {wording}"


@pytest.mark.parametrize(
    ("wording", "context", "most_output", "prompt"),
    [
        (
            "This model's maximum context length is 2,048 tokens. However, you requested 8292 "
            "tokens (100 in the messages, 8192 in the completion).",
            *(2048, None, 100),
        ),
        (
            "'max_tokens' or 'max_completion_tokens' is too large: 8192. This model's maximum "
            "context length is 2048 tokens and your request has 100 input tokens",
            *(2048, None, 100),
        ),
        (
            "This model's maximum context length is 2048 tokens. However, you requested 8192 "
            "output tokens and your prompt contains at least 1 input tokens",
            *(2048, None, None),
        ),
        ("max_tokens=8192 cannot be greater than max_model_len=2048.", 2048, None, None),
        (
            "request (5000 tokens) exceeds the available context size (4096 tokens)",
            4096,
            None,
            5000,
        ),
        (
            '{"error": {"type": "exceed_context_size_error", "n_prompt_tokens": 90, "n_ctx": 64}}',
            *(64, None, 90),
        ),
        (
            "`inputs` tokens + `max_new_tokens` must be <= 4096. Given: 9 `inputs` tokens",
            *(4096, None, 9),
        ),
        ("max_tokens is too large: 8192. It supports at most 4096 tokens.", None, 4096, None),
        ("max_tokens: 8192 > 4096, the maximum for claude-3-haiku-20240307", None, 4096, None),
        ("The valid range of max_tokens is [1, 2000]", None, 2000, None),
        ("The context window is too small.", None, None, None),
    ],
)
def test_the_limits_in_a_refusal_are_read(wording, context, most_output, prompt):
    got = failure(wording)
    assert (got.fault, got.cache_was_full) == (Fault.CONTEXT, False)
    assert (got.context_tokens, got.most_output_tokens, got.prompt_tokens) == (
        context,
        most_output,
        prompt,
    )


async def test_a_full_cache_is_told_from_a_request_that_is_too_large(harness):
    error = {"code": 500, "message": "Context size has been exceeded.", "type": "server_error"}
    await harness.play(streamed(event({"error": error})))
    assert harness.failures[0].cache_was_full


@pytest.mark.parametrize(
    ("header", "least", "most"),
    [
        (lambda: "7", 7, 7),
        (lambda: email.utils.formatdate(time.time() + 90, usegmt=True), 30, 90),
        (lambda: email.utils.formatdate(0, usegmt=True), 0, 0),
    ],
)
async def test_retry_after_is_passed_on(harness, header, least, most):
    await harness.play(reply(429, headers=f"retry-after: {header()}\r\n".encode()))
    (got,) = harness.failures
    assert (got.fault, got.status) == (Fault.OVERLOADED, 429)
    assert least <= got.retry_after_s <= most


@pytest.mark.parametrize("header", ["", "soon", "-1", "nan", "1e999", "1 Jan 99999999999 00:00:00"])
def test_a_retry_after_that_makes_no_sense_is_ignored(header):
    assert status_error(429, b"", header).retry_after_s is None
