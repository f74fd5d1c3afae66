"""An error gives the router its evidence, and a tenant no secret or address."""

import base64
import email.utils
import random
import time

import pytest
from support.scripted_server import event, reply, streamed

from keelhaul.api.privacy import without_quotation
from keelhaul.backends.faults import status_error
from keelhaul.backends.redaction import for_log
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Fault, Task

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


def test_what_a_tenant_is_shown_never_depends_on_the_key():
    rng = random.Random(1)
    words = ["tools[9f3c]", "model's", "'horse'", "Battery", "valid", "token", "=", "json/horse"]
    words += ["9", "max_tokens", "(in", "messages.horse", "a", "Unsupported:", "9f3c7be1", "port"]
    keys = [None, KEY, "9f3c7be1d4a05862", "valid-json-token=", "a-model", "max_tokens9"]
    for _ in range(300):
        error = status_error(400, " ".join(rng.choices(words, k=rng.randrange(1, 70))).encode())
        models = (Model(name="small", servers=(), api_key=key) for key in keys)
        assert len({without_quotation(error.failure(m, 9).message) for m in models}) == 1


@pytest.mark.parametrize(
    ("message", "logged"),
    [
        ("HTTP 500: Cannot process: Patient 2 has diabetes", "HTTP 500"),
        ("it breaks the schema's `type` at $.diabetes", "it breaks the schema's `type`"),
        ("cannot connect: Connection refused", "cannot connect: Connection refused"),
    ],
)
def test_a_log_gets_nothing_that_may_quote_a_job(message, logged):
    assert for_log(message) == logged


@pytest.mark.parametrize("status", [400, 500])
@pytest.mark.parametrize(
    "text", ["for i in range(12): print(i)", "What is a KV cache?", "max_tokens limit 20"]
)
@pytest.mark.parametrize(
    "wording",
    [
        lambda body, text: str([{"type": "value_error", "msg": "No such tool", "input": body}]),
        lambda body, text: f"Invalid value: '{text}'.",
        lambda body, text: f"Cannot process: {text}",
    ],
    ids=["dump", "quotes", "colon"],
)
async def test_what_an_error_quotes_of_a_request_is_no_evidence(harness, wording, text, status):
    def refusal(request):
        return reply(status, {"error": {"message": wording(request.body, text)}})

    asked = Task("job_1", JobRequest(text, (StepRequest(),)), 0.0)
    fault, _ = await harness.play(refusal, task=asked)
    assert fault is (Fault.REJECTED if status == 400 else Fault.BROKEN)


async def test_an_overflow_is_read_though_the_prompt_speaks_of_one(harness):
    wording = "'max_tokens' is too large: 100. This model's maximum context length is 64 tokens."
    asked = Task("job_1", JobRequest("My 'max_tokens' and context length", (StepRequest(),)), 0.0)
    await harness.play(reply(400, wording.encode()), task=asked)
    assert harness.failures[0].context_tokens == 64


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
        (
            "You passed 8193 input tokens and requested 8192 output tokens. However, the model's "
            "context length is only 16384 tokens",
            *(16384, None, None),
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


@pytest.mark.parametrize(
    ("wording", "fault"),
    [
        ("Failed to parse tools: Missing tool type: {}", Fault.REJECTED),
        ("Failed to parse messages: Missing 'role' in message", Fault.REJECTED),
        ("JSON schema conversion failed:\nUnrecognized schema: 7", Fault.REJECTED),
        ("Failed to initialize samplers: failed to parse grammar", Fault.REJECTED),
        ("Failed to parse input at pos 3: Failed to parse tools", Fault.BROKEN),
        ("CUDA error", Fault.BROKEN),
    ],
)
async def test_a_500_for_a_request_that_cannot_be_read_is_a_refusal(harness, wording, fault):
    error = {"error": {"code": 500, "message": wording, "type": "server_error"}}
    assert (await harness.play(reply(500, error)))[0] is fault


@pytest.mark.parametrize(
    "wording",
    [
        "min_tokens must be less than or equal to max_tokens=100, got 200.",
        "min_new_tokens must be in the range [0, max_new_tokens(100)], got 200.",
        "thinking.budget_tokens must be less than max_tokens",
    ],
)
async def test_an_option_that_asks_for_more_than_max_tokens_is_no_overflow(harness, wording):
    assert (await harness.play(reply(400, {"message": wording})))[0] is Fault.REJECTED
