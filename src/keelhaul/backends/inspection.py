"""Try every configured server as a node would use it, and say what is wrong."""

import asyncio
import json
import re
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from keelhaul.backends.cache_probe import CACHE
from keelhaul.backends.client import ModelClient
from keelhaul.backends.dialect import USUAL
from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.forwarding import Forwarded, Forwarder
from keelhaul.backends.listings import OtherModel, other_model
from keelhaul.backends.llama_cpp import OwnApi, is_llama_cpp
from keelhaul.backends.ollama import loaded_context
from keelhaul.backends.pool import ConnectionPool, route
from keelhaul.backends.probes import Asker, Question
from keelhaul.backends.prompt import Prompt, chat_body
from keelhaul.backends.reasoning import tag_of
from keelhaul.backends.redaction import brief
from keelhaul.backends.scoring import fetch_score, scoring_body
from keelhaul.backends.tools_probe import SEES_TOOLS
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Attempt, Completion, Failure, Fault, Task
from keelhaul.routing.model_ids import ModelIds

AT_ONCE = 64
LISTING_TIMEOUT_S = 5.0
SAMPLE_TOKENS = 16
# A server that is only busy gets these further chances. One that is out of quota fails them all.
BUSY_PAUSES_S = (0.5, 1.0, 2.0)

_SAMPLE = Task("job_check", JobRequest("Hello.", (StepRequest("Reply with one word."),)), 0.0)
_OPENING_TAG = re.compile(r"\s*<(think|thinking|reasoning)>")
_NO_SIGNAL = {
    "field": 'sends no quality_score; set quality to "judge", "logprobs", "url" or "none"',
    "logprobs": 'sends no logprobs; set quality to "judge", "url" or "none"',
}

_DROPS_TOOLS = (
    "leaves tools out of the prompt, so it will get no step that has any; "
    "give it a chat template that holds them, or set tools = false"
)
_TRUSTED_WITH_TOOLS = "leaves tools out of the prompt, but the model has tools = true"
_BY_TIMING = (
    "so tenants are not shown its cached_tokens, but timing can still tell one tenant what "
    "another has sent"
)
_SHARES_ITS_CACHE = f"shares its prefix cache whatever the cache_salt, {_BY_TIMING}"
_MAY_SHARE_ITS_CACHE = f"was not shown to keep a prefix cache for each cache_salt, {_BY_TIMING}"

_T = TypeVar("_T")
Card = dict[str, Any]


class Finding(msgspec.Struct):
    """An error means that the server cannot run steps as configured."""

    model: str
    url: str
    errors: list[str] = []
    warnings: list[str] = []


async def inspect_servers(
    models: tuple[Model, ...], timeout_s: float, *, has_tenants: bool = False
) -> list[Finding]:
    inspector = _Inspector(models, timeout_s, has_tenants)
    try:
        return await asyncio.gather(
            *[inspector.inspect(model, url) for model in models for url in model.servers]
        )
    finally:
        await inspector.aclose()


class _Inspector:
    def __init__(self, models: tuple[Model, ...], timeout_s: float, has_tenants: bool) -> None:
        self._models, self._has_tenants = models, has_tenants
        self._timeout_s = timeout_s
        self._turns = asyncio.Semaphore(AT_ONCE)
        self._pool = ConnectionPool()
        self._forwarder = Forwarder(lambda: models)
        self._listed: dict[tuple[str, str], OtherModel | None] = {}
        self._samples: dict[Attempt, asyncio.Future[Completion | Failure]] = {}
        self._fingerprints: dict[str, object] = {}
        self._client = ModelClient(self._settle, self._settle)
        self._client.on_fingerprint = self._fingerprints.__setitem__

    async def aclose(self) -> None:
        self._pool.close()
        self._forwarder.close()
        await self._client.aclose()

    async def inspect(self, model: Model, url: str) -> Finding:
        finding = Finding(model.name, url)
        async with self._turns:
            if model.serves != "chat":
                await self._check_forwarded(model, finding)
            elif (card := await self._check_listing(model, finding)) is not None:
                await self._check_sample(model, finding)
                await self._check_context(model, card, finding)
                await self._check_tools(model, finding)
                await self._check_cache(model, finding)
        if model.vouched_for:
            doubts = ", ".join(model.vouched_for)
            finding.warnings.append(f"is taken on trust, by vouched_for, in these: {doubts}")
        if url in model.draining:  # it may well be switched off already
            finding.warnings += [f"is draining, and {error}" for error in finding.errors]
            finding.errors = []
        return finding

    async def _check_listing(self, model: Model, finding: Finding) -> Card | None:
        """What the server says of the model, or None if it shows no sign of life."""
        listing = route("GET", finding.url, "/models", model.api_key)
        try:
            status, body = await fetch(
                self._pool, listing, None, LISTING_TIMEOUT_S, takes_part=True
            )
        except FetchError as error:
            finding.errors.append(str(error))
            return None
        if status == 200:
            self._listed[finding.url, model.name] = other_model(body, model, self._models)
        if 400 <= status < 500:
            return {}  # a node needs only a sign of life, so the trial decides
        if status != 200:
            cause = status_error(status, body).failure(model, SAMPLE_TOKENS).message
            finding.errors.append(f"GET /models: {cause}")
            return None
        wanted, cards = model.model or model.name, _cards(body)
        card = cards.get(wanted) or cards.get(f"{wanted}:latest", {})  # Ollama's default tag
        if cards and not card:
            # Only a warning: llama.cpp and SGLang run their one model whatever is asked for.
            listed = brief(", ".join(cards))
            finding.warnings.append(f'does not list the model "{wanted}", only: {listed}')
            if len(cards) == 1:
                (card,) = cards.values()
        return card

    async def _check_forwarded(self, model: Model, finding: Finding) -> None:
        others = tuple(url for url in model.servers if url != finding.url)
        texts = {"input": "Hello."}, {"query": "Hello.", "documents": ["Hello."]}
        sample = Forwarded(dict(texts[model.serves == "rerank"]), 1, 6)
        try:
            async with asyncio.timeout(self._timeout_s):
                await self._forwarder.forward(replace(model, draining=others), sample)
        except AttemptError as error:
            finding.errors.append(f"POST /{model.serves}: {error.failure(model, 0).message}")
        except TimeoutError:
            finding.errors.append(f"did not finish a short request within {self._timeout_s:g} s")

    async def _verdict(self, question: Question[_T], model: Model, finding: Finding) -> _T | None:
        if model.cost is not None or finding.errors:
            return None
        try:
            return await question.ask(Asker(self._pool, finding.url, model, self._timeout_s))
        except AttemptError:
            return None

    async def _check_tools(self, model: Model, finding: Finding) -> None:
        if model.tools is not False and await self._verdict(SEES_TOOLS, model, finding) is False:
            finding.warnings.append(_TRUSTED_WITH_TOOLS if model.tools else _DROPS_TOOLS)

    async def _check_cache(self, model: Model, finding: Finding) -> None:
        if not self._has_tenants or model.shared_cache or finding.errors:
            return
        cache = await self._verdict(CACHE, model, finding)
        if cache is None or not cache.heeds_salts:
            finding.warnings.append(_SHARES_ITS_CACHE if cache else _MAY_SHARE_ITS_CACHE)

    async def _check_context(self, model: Model, card: Card, finding: Finding) -> None:
        window = _context_window(card)
        if window is None and ":" in str(card.get("id")):
            # An id with a tag suggests Ollama, which reports a model's context only once a request
            # has loaded it.
            window = await loaded_context(self._pool, finding.url, model)
        if card.get("owned_by") == "llamacpp" or is_llama_cpp(self._fingerprints.get(finding.url)):
            window = await self._check_llama_cpp(model, finding) or window
        if window is not None and window < model.context_tokens:
            finding.warnings.append(
                f"has room for {window} tokens, but context_tokens is {model.context_tokens}"
            )

    async def _check_llama_cpp(self, model: Model, finding: Finding) -> int | None:
        """The sample is too short to need its own API, but longer steps do. Returns its context."""
        api = OwnApi(self._pool, finding.url, model, LISTING_TIMEOUT_S)
        try:
            await api.count(chat_body(_sample_prompt(model, finding.url), model, USUAL))
            return await api.context_tokens()
        except AttemptError as error:
            finding.errors.append(error.failure(model, SAMPLE_TOKENS).message)
            return None

    async def _check_sample(self, model: Model, finding: Finding) -> None:
        """Sends a real request, because a wrong key can pass every health check."""
        listed = self._listed.get((finding.url, model.name))
        if listed is not None and listed.objection is not None:
            finding.errors.append(f'would answer as "{listed.id}", since {listed.objection}')
            return
        if model.cost is not None:
            finding.warnings.append("was sent no trial request, since that would cost money")
            return
        outcome = await self._try(model, finding.url)
        for pause_s in BUSY_PAUSES_S:
            if isinstance(outcome, Failure) and outcome.fault is Fault.OVERLOADED:
                await asyncio.sleep(pause_s)
                outcome = await self._try(model, finding.url)
        if outcome is None:
            finding.errors.append(f"did not finish a short request within {self._timeout_s:g} s")
        elif isinstance(outcome, Completion):
            _check_completion(model, outcome, finding)
            if model.quality == "url" and not await self._gets_score(model, finding.url, outcome):
                finding.warnings.append("got no score from quality_url")
            name = outcome.model_id
            if listed is not None and name in (None, model.asked_for):
                name = listed.id
            if name is not None and not ModelIds().accepts(model, finding.url, name, self._models):
                finding.errors.append(f'answers as "{name}", which is another of the models')
        else:
            hint = outcome.status == 404 and "/v1" not in finding.url
            finding.errors.append(
                f"POST /chat/completions: {outcome.message}{'; most URLs end in /v1' * hint}"
            )

    async def _gets_score(self, model: Model, url: str, sample: Completion) -> bool:
        """A sample that was cut has not been sent to the scorer."""
        if sample.finish_reason != "length":
            return sample.quality_score is not None
        body = scoring_body(_sample_prompt(model, url), model.name, sample)
        try:
            await fetch_score(self._pool, model.quality_url or "", body, model.quality_timeout_s)
        except FetchError:
            return False
        return True

    async def _try(self, model: Model, url: str) -> Completion | Failure | None:
        """None if the request did not end in time."""
        attempt = Attempt(_SAMPLE, model.name, url, SAMPLE_TOKENS)
        sample = self._samples[attempt] = asyncio.get_running_loop().create_future()
        self._client.send(attempt, model)
        await asyncio.wait([sample], timeout=self._timeout_s)
        self._client.close(attempt)
        return sample.result() if sample.done() else None

    def _settle(self, attempt: Attempt, outcome: Completion | Failure) -> None:
        self._samples.pop(attempt).set_result(outcome)


def _sample_prompt(model: Model, url: str) -> Prompt:
    return Prompt.of(Attempt(_SAMPLE, model.name, url, SAMPLE_TOKENS))


def _check_completion(model: Model, completion: Completion, finding: Finding) -> None:
    # A model that reasons first may spend the whole sample on tokens that make no score.
    has_signal = model.quality == "logprobs" and completion.has_logprobs
    if completion.quality_score is None and model.quality in _NO_SIGNAL and not has_signal:
        finding.warnings.append(_NO_SIGNAL[model.quality])
    tag, setting = _OPENING_TAG.match(completion.text), model.reasoning_tag
    if tag and setting != "" and tag[1] != tag_of(completion.text, setting):
        finding.warnings.append(f'puts reasoning in its answers; set reasoning_tag = "{tag[1]}"')


def _cards(body: bytes) -> dict[str, Card]:
    """Empty if the list has another shape, since a node does not need it."""
    try:
        return {str(card["id"]): card for card in json.loads(body)["data"]}
    except (ValueError, LookupError, TypeError, RecursionError):
        return {}


def _context_window(card: Card) -> int | None:
    """vLLM and SGLang give `max_model_len`, llama.cpp `meta.n_ctx`, others `context_length`."""
    window = card.get("max_model_len") or card.get("context_length")
    if not window and isinstance(meta := card.get("meta"), dict):
        window = meta.get("n_ctx")
    return window if isinstance(window, int) else None
