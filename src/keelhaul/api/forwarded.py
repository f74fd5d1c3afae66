"""Embeddings and reranking. They make no job: each request is passed on to a model's server."""

from typing import Annotated, Any, Literal

import msgspec
from aiohttp import web
from msgspec import Meta

from keelhaul.api import replies
from keelhaul.api.access import acting_for
from keelhaul.api.call import Call
from keelhaul.api.parsing import check_tenant, decode_body
from keelhaul.api.privacy import without_quotation
from keelhaul.api.service import Service
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.forwarding import QUEUE_S, Answered, Forwarded, NoSlotError
from keelhaul.config.schema import Model
from keelhaul.jobs.messages import CHARS_PER_TOKEN
from keelhaul.jobs.problem import Problem, busy, invalid, unavailable
from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.jobs.request import DEFAULT_TENANT, Label
from keelhaul.routing.interface import Fault

MAX_INPUTS = 2048
_Text = Annotated[str, Meta(min_length=1)]
_Count = Annotated[int, Meta(ge=1, le=1 << 31)]
_Tokens = Annotated[list[Annotated[int, Meta(ge=0)]], Meta(min_length=1)]
# These are not sent on.
_OWN_FIELDS = "model", "tenant", "user"


class EmbeddingsRequest(msgspec.Struct, forbid_unknown_fields=True):
    model: Label
    # A text, texts, one text's tokens, or lists of tokens.
    input: _Text | Annotated[list[_Text | int | _Tokens], Meta(min_length=1)]
    encoding_format: Literal["float", "base64"] | None = None
    dimensions: _Count | None = None
    tenant: Label | None = None
    user: str | None = None


class RerankRequest(msgspec.Struct, forbid_unknown_fields=True):
    model: Label
    query: _Text
    documents: Annotated[list[str], Meta(min_length=1, max_length=MAX_INPUTS)]
    top_n: _Count | None = None
    return_documents: bool | None = None
    tenant: Label | None = None


class ForwardedUsage(msgspec.Struct):
    prompt_tokens: int
    total_tokens: int


class Embeddings(msgspec.Struct):
    object: Literal["list"]
    model: str
    # Each has an `index` and an `embedding`.
    data: list[dict[str, Any]]
    usage: ForwardedUsage


class Ranking(msgspec.Struct):
    model: str
    # Each has an `index` and a `relevance_score`.
    results: list[dict[str, Any]]
    usage: ForwardedUsage


async def embed(call: Call) -> web.Response:
    asked = decode_body(await call.body(), EmbeddingsRequest, call.body_marks)
    inputs = [asked.input] if isinstance(asked.input, str) else asked.input
    if len({type(each) for each in inputs}) > 1:
        raise invalid("`input` must be all texts, all tokens or all lists of tokens.")
    items = 1 if isinstance(inputs[0], int) else len(inputs)
    if items > MAX_INPUTS:
        raise invalid(f"`input` has {items:,} items, and the limit is {MAX_INPUTS:,}.")
    answered, usage = await _forward(call, asked, "embeddings", items, sum(map(_chars, inputs)))
    reply = {"object": "list", "model": asked.model, "data": answered.items}
    return replies.json(reply | {"usage": usage})


async def rerank(call: Call) -> web.Response:
    asked = decode_body(await call.body(), RerankRequest, call.body_marks)
    # The model reads the query once with each document.
    chars = sum(map(len, asked.documents)) + len(asked.query) * len(asked.documents)
    answered, usage = await _forward(call, asked, "rerank", len(asked.documents), chars)
    return replies.json({"model": asked.model, "results": answered.items, "usage": usage})


async def _forward(
    call: Call, asked: EmbeddingsRequest | RerankRequest, kind: str, items: int, chars: int
) -> tuple[Answered, ForwardedUsage]:
    check_tenant(asked.tenant)
    tenant = acting_for(call.tenant, asked.tenant) or DEFAULT_TENANT
    model = _model(call, asked.model, kind, tenant)
    call.service.check_quota(tenant)
    call.need_room_to_wait()
    given = msgspec.structs.asdict(asked).items()
    fields = {name: value for name, value in given if value is not None and name not in _OWN_FIELDS}
    try:
        # Unlike a chat, it keeps its text, and so its claim on the memory for bodies.
        with call.until_hang_up(is_waiter=True):
            answered = await call.shared.forwarder.forward(model, Forwarded(fields, items, chars))
    except NoSlotError:
        raise busy(f"The servers of {model.name} are full.", QUEUE_S) from None
    except AttemptError as error:
        raise _problem(call, model, error) from None
    tokens = answered.prompt_tokens or estimate_tokens(chars)
    call.service.count_forwarded(tenant, model.name, tokens)
    return answered, ForwardedUsage(tokens, tokens)


def _chars(item: str | int | list[int]) -> int:
    if isinstance(item, str):
        return len(item)
    return CHARS_PER_TOKEN * (1 if isinstance(item, int) else len(item))


def usable_models(service: Service, tenant: str | None) -> list[Model]:
    listed = service.config.models_of(tenant)
    return [model for model in service.forwarded if listed is None or model.name in listed]


def _model(call: Call, name: str, kind: str, tenant: str) -> Model:
    usable = usable_models(call.service, tenant)
    models = {model.name: model for model in usable if model.serves == kind}
    if name not in models:
        known = f"Those are: {', '.join(models)}." if models else "This key may use none."
        detail = f'`model` must name a model with serves = "{kind}". {known}'
        raise Problem(404, "model_not_found", detail)
    return models[name]


def _problem(call: Call, model: Model, error: AttemptError) -> Problem:
    detail = f"Model {model.name} said: {error.failure(model, 0).message}"
    if call.tenant is not None:
        detail = without_quotation(detail)
    if error.fault is Fault.REJECTED:
        return Problem(400, "invalid_request", detail)
    if error.fault is Fault.OVERLOADED:
        return busy(detail, error.retry_after_s or QUEUE_S)
    return unavailable(f"{detail}.")
