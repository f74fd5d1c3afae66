import asyncio
import json

import pytest
from click.testing import CliRunner
from support.certificates import self_signed
from support.scripted_server import (
    DONE,
    HANG,
    ScriptedServer,
    answering,
    delta,
    event,
    finish,
    reply,
    streamed,
)

from keelhaul.cli import main
from keelhaul.config.schema import Model
from keelhaul.local.layout import lay_out, write_config

NODE = '[[nodes]]\nname = "a"\napi = "127.0.0.1:7400"\npeer = "127.0.0.1:7500"\n'
LISTING = reply(200, {"data": [{"id": "small", "max_model_len": 32768}]})
LLAMA_CPP = reply(200, {"data": [{"id": "small", "owned_by": "llamacpp"}]})
LLAMA_LISTING = reply(200, {"data": [{"id": "small", "meta": {"n_ctx": 2048}}]})
# One reply serves as Ollama's list of models and as its list of those that are loaded.
OLLAMA_LISTING = reply(
    200,
    {
        "data": [{"id": "small:latest"}],
        "models": [{"name": "small:latest", "context_length": 4096}],
    },
)
SCORED = streamed(delta("Hi"), finish(quality_score=0.5), DONE)


@pytest.fixture
def check(tmp_path):
    async def check(listing, trial, settings="", *options):
        async with ScriptedServer(lambda r: listing if r.method == "GET" else trial) as server:
            path = tmp_path / "keelhaul.toml"
            model = f'[[models]]\nname = "small"\nservers = ["{server.url}"]\n'
            path.write_text(NODE + model + settings.replace("URL", server.url))
            arguments = ["check", "--config", str(path), *options]
            result = await asyncio.to_thread(CliRunner().invoke, main, arguments)
        result.requests = server.requests
        return result

    return check


async def test_a_good_pool_passes_without_remarks(check):
    result = await check(LISTING, SCORED)
    assert result.exit_code == 0
    first, second = result.output.splitlines()
    assert first.endswith("is valid: 1 node, 1 model, 1 server, 0 keys, 0 workflows")
    assert second == "small: 1 of 1 servers passed"


async def test_a_tag_that_is_set_is_not_asked_for(check):
    thinking = streamed(delta("<thinking>Hm"), finish("length"), DONE)
    assert "set reasoning_tag" in (await check(LISTING, thinking)).output
    assert (
        "set reasoning_tag"
        not in (await check(LISTING, thinking, 'reasoning_tag = "thinking"')).output
    )


async def test_a_sample_that_is_all_reasoning_shows_that_logprobs_come(check):
    choice = {"delta": {"reasoning": "Hm"}, "logprobs": {"content": [{"logprob": -0.2}]}}
    sample = streamed(event({"choices": [choice]}), finish("length"), DONE)
    assert "warning" not in (await check(LISTING, sample, 'quality = "logprobs"')).output


async def test_a_server_that_lists_only_another_of_the_models_fails(check):
    listing = reply(200, {"data": [{"id": "large"}]})
    result = await check(listing, SCORED, '[[models]]\nname = "large"\nservers = ["URL/2"]')
    assert result.exit_code == 1 and 'answers as "large"' in result.output


@pytest.mark.parametrize(("other", "exit_code"), [("large", 1), ("medium", 0)])
async def test_a_server_that_answers_as_another_of_the_models_fails(check, other, exit_code):
    answer = streamed(
        event({"model": "large", "choices": [{"delta": {"content": "Hi"}}]}), finish(), DONE
    )
    result = await check(LISTING, answer, f'[[models]]\nname = "{other}"\nservers = ["URL/2"]')
    assert result.exit_code == exit_code
    assert ('answers as "large"' in result.output) == bool(exit_code)


@pytest.mark.parametrize(
    ("listing", "trial", "settings", "exit_code", "words"),
    [
        (LISTING, reply(401, b"no hunter2"), 'api_key = "hunter2"', 1, "refused the api_key"),
        (LISTING, reply(429, {"error": "insufficient_quota"}), "", 1, "insufficient_quota"),
        (reply(403), SCORED, "", 0, "1 of 1"),
        (reply(401), reply(401), "", 1, "HTTP 401"),
        (reply(503, b"Loading model"), SCORED, "", 1, "Loading model"),
        (LISTING, reply(404), 'model = "smal"', 1, 'does not list the model "smal", only: small'),
        (LISTING, SCORED, 'model = "smal"', 0, 'does not list the model "smal"'),
        (LISTING, SCORED, "context_tokens = 65536", 0, "has room for 32768 tokens"),
        (LLAMA_LISTING, SCORED, "", 0, "has room for 2048 tokens"),
        (LISTING, answering("Hi"), "", 0, "sends no quality_score"),
        (LISTING, SCORED, 'quality = "logprobs"', 0, "sends no logprobs"),
        (LISTING, SCORED, 'quality = "url"\nquality_url = "URL"', 0, "no score from quality_url"),
        (LISTING, answering("<reasoning>Hm"), "", 0, 'set reasoning_tag = "reasoning"'),
        (LLAMA_CPP, SCORED, "", 1, "must pass /apply-template on to llama.cpp"),
        (LISTING, streamed(delta(reasoning="Hm"), finish("length")), "", 0, "1 of 1"),
        (reply(200, b"OK"), SCORED, "", 0, "1 of 1"),
        (reply(500), SCORED, 'draining = ["URL"]', 0, "is draining, and GET /models: HTTP 500"),
        (LISTING, SCORED, "slot = 1", 1, 'the nearest known one is "slots"'),
    ],
)
async def test_each_mistake_is_named(check, listing, trial, settings, exit_code, words):
    result = await check(listing, trial, settings)
    assert (result.exit_code, words in result.output) == (exit_code, True), result.output
    assert "hunter2" not in result.output


async def test_ollama_is_asked_for_its_context_once_the_model_is_loaded(check):
    result = await check(OLLAMA_LISTING, SCORED)
    assert [request.path for request in result.requests][1:] == ["/v1/chat/completions", "/api/ps"]
    assert "has room for 4096 tokens" in result.output
    assert "does not list" not in result.output


async def test_a_server_that_lists_models_but_generates_nothing_fails(check):
    result = await check(LISTING, [HANG], "", "--timeout", "0.2", "--json")
    report = json.loads(result.output)
    assert (result.exit_code, report["ok"]) == (1, False)
    assert report["servers"][0]["errors"] == ["did not finish a short request within 0.2 s"]


def test_offline_an_unreadable_servers_file_holds_up_no_reload(tmp_path):
    model = Model("only", servers_file="absent")
    file = write_config(tmp_path / "keelhaul.toml", lay_out(1, [model]))
    offline = CliRunner().invoke(main, ["check", "--offline", "--config", str(file)])
    assert offline.exit_code == 0 and "warning: The servers of model only" in offline.output


async def test_offline_contacts_nothing(check):
    result = await check(reply(500), SCORED, "", "--offline")
    assert (result.exit_code, result.requests) == (0, [])


@pytest.mark.parametrize(
    ("files", "words"),
    [
        (("node.pem", "node.key", None), "is valid"),
        (("node.pem", "node.key", "node.pem"), "is valid"),
        (("node.pem", "node.key", "other.pem"), "would refuse it: self-signed certificate"),
        (("other.pem", "other.key", None), "not valid for '127.0.0.1'"),
        (("node.pem", "other.key", None), "and its own private key"),
        (("node.pem", "absent.key", None), "absent.key cannot be read"),
        (("node.pem", "node.key", "node.key"), "node.key holds no PEM certificate"),
    ],
)
async def test_certificates_are_tried(check, tmp_path, files, words):
    self_signed(tmp_path)
    self_signed(tmp_path, "other", "DNS:other.example")
    names = zip(("certificate", "private_key", "authority"), files, strict=True)
    settings = "[tls]\n" + "".join(f'{name} = "{file}"\n' for name, file in names if file)
    result = await check(LISTING, SCORED, settings, "--offline")
    assert (result.exit_code, words in result.output) == (words != "is valid", True), result.output
