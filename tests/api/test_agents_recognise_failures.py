"""A failure comes in the form by which agents decide to shorten their history, retry or stop."""

import json

import pytest
from langchain_core.exceptions import ContextOverflowError
from langchain_openai import ChatOpenAI
from pydantic_ai import Agent, ModelContextWindowExceededError
from pydantic_ai.models.anthropic import AnthropicModel
from pydantic_ai.models.openai import OpenAIChatModel, OpenAIResponsesModel
from pydantic_ai.providers.anthropic import AnthropicProvider
from pydantic_ai.providers.openai import OpenAIProvider
from support.model_servers import refusal, said
from support.scripted_server import CLOSE, HEAD, delta, framed
from support.site import OPERATOR, Site

pytestmark = pytest.mark.xdist_group("agents_recognise_failures")
TOO_LONG = "word " * 100_000


def answer(body):
    if "late" in said(body):
        # By then the stream's status has gone out.
        return [1.2, *refusal(400, "This model's maximum context length is 2 tokens.")]
    return [HEAD, framed(delta("Half")), 0.2, CLOSE]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    models = {"only": {"context_tokens": 4096}}
    with Site(tmp_path_factory.mktemp("site"), answer=answer, models=models) as site:
        site.form(["n1"])
        yield site


def test_langchain_knows_an_overflow(site):
    with pytest.raises(ContextOverflowError):
        ChatOpenAI(model="auto", base_url=f"{site.url('n1')}/v1", api_key=OPERATOR.token).invoke(
            TOO_LONG
        )


@pytest.mark.parametrize("kind", [AnthropicModel, OpenAIChatModel, OpenAIResponsesModel])
async def test_pydantic_ai_knows_an_overflow(site, kind):
    if kind is AnthropicModel:
        provider = AnthropicProvider(base_url=site.url("n1"), api_key=OPERATOR.token)
    else:
        provider = OpenAIProvider(base_url=f"{site.url('n1')}/v1", api_key=OPERATOR.token)
    async with provider.client:
        with pytest.raises(ModelContextWindowExceededError):
            await Agent(kind("auto", provider=provider)).run(TOO_LONG)


@pytest.mark.parametrize(
    ("text", "code"), [("late", "context_length_exceeded"), ("Go.", "server_error")]
)
def test_a_streamed_response_ends_as_failed_with_the_cause(site, text, code):
    body = {"model": "auto", "input": text, "stream": True}
    lines = site.call("n1", "/v1/responses", body, timeout_s=60)[1].splitlines()
    *_, error, last = [json.loads(line[5:]) for line in lines if line.startswith("data:")]
    kinds = error["type"], last["type"], last["response"]["status"]
    assert kinds == ("error", "response.failed", "failed")
    assert last["response"]["error"] == {"code": code, "message": error["message"]}
