"""Keeping one tenant from learning what another has sent, through a server's prefix cache.

A tenant's requests carry a secret salt of its own, unless the server refuses that. The counts that
tell of a cache are shown to tenants only once the server has proved that it heeds salts.
"""

import asyncio
import hashlib

import msgspec

from keelhaul.backends.cache_probe import CACHE, TAKES_SALTS
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.probes import Probes
from keelhaul.backends.prompt import Prompt
from keelhaul.backends.stream import Stream
from keelhaul.config.schema import Model
from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.jobs.result import Hidden
from keelhaul.routing.interface import Completion, Fault

# An answer waits this long for the probe that says whether its counts may be shown, if its deadline
# allows. It keeps its slot only at first, since its router would take a longer wait for a stall.
_PATIENCE_S, _IN_SLOT_S = 8.0, 1.0
# Hardly any text has more characters to a token, so such a count may leave out what was cached.
_MANY_CHARS_PER_TOKEN = 8


class TenantCaches:
    def __init__(self, probes: Probes) -> None:
        self._probes = probes

    def salted(self, prompt: Prompt, server: str, model: Model) -> Prompt:
        """A paid provider gets no salt, since it cannot be asked whether it takes one."""
        if model.cache_secret is None or model.cost is not None:
            return prompt
        is_refused = self._probes.known(server, model, TAKES_SALTS) is False
        if is_refused and not self._probes.is_due(server, model, TAKES_SALTS):
            return msgspec.structs.replace(prompt, cache_salt=None)
        # A step's own salt, if the model passes one on, divides its tenant's cache further.
        own = (prompt.step.sampling or {}).get("cache_salt")
        owner = msgspec.json.encode([prompt.request.tenant or DEFAULT_TENANT, own])
        salt = hashlib.blake2b(owner, key=model.cache_secret.encode(), digest_size=16).hexdigest()
        return msgspec.structs.replace(prompt, cache_salt=salt)

    def may_be_refused_for_salt(self, stream: Stream, error: AttemptError) -> bool:
        if stream.prompt.cache_salt is None or stream.attempt.streamed_chars:
            return False
        server, model = stream.attempt.server, stream.model
        if "cache_salt" in error.own_wording:
            if self._probes.known(server, model, TAKES_SALTS):
                self._probes.forget(server, model, TAKES_SALTS)
        elif error.failure(model, stream.attempt.max_tokens).fault is not Fault.REJECTED:
            return False
        is_due = self._probes.is_due(server, model, TAKES_SALTS)
        return is_due or self._probes.known(server, model, TAKES_SALTS) is False

    async def refuses_salts(self, server: str, model: Model) -> bool:
        """Only a probe decides, so that no tenant's request can turn the salts off."""
        if self._probes.is_due(server, model, TAKES_SALTS):
            await asyncio.shield(self._probes.ask(server, model, TAKES_SALTS))
        is_known = not self._probes.is_due(server, model, TAKES_SALTS)
        return is_known and self._probes.known(server, model, TAKES_SALTS) is False

    def note_answer(self, stream: Stream) -> None:
        if stream.prompt.cache_salt is not None:
            self._probes.note(stream.attempt.server, stream.model, TAKES_SALTS, True)

    def needs_probe(self, stream: Stream, answer: Completion) -> bool:
        """A server whose counts show no sign of a cache is never asked about it."""
        if not (
            stream.model.separates_tenants and (answer.cached_tokens or _is_low(stream, answer))
        ):
            return False
        return self._probes.is_due(stream.attempt.server, stream.model, CACHE)

    async def probe(self, stream: Stream) -> None:
        attempt, task = stream.attempt, stream.attempt.task
        asking = self._probes.ask(attempt.server, stream.model, CACHE)
        left_s = task.accepted_at + task.request.time_limits_s[1] - asking.get_loop().time()
        patience_s = min(_PATIENCE_S, left_s / 4)
        await asyncio.wait([asking], timeout=max(min(patience_s, _IN_SLOT_S), 0))
        attempt.is_being_judged = True
        await asyncio.wait([asking], timeout=max(patience_s - _IN_SLOT_S, 0))

    def hidden_counts(self, stream: Stream, answer: Completion) -> Hidden:
        server, model = stream.attempt.server, stream.model
        if model.shared_cache:
            return Hidden.NOTHING
        if not model.separates_tenants:
            # A key may yet be issued for the job's tenant.
            return Hidden.CACHED_TOKENS
        cache = self._probes.known(server, model, CACHE)
        is_current = not self._probes.is_due(server, model, CACHE)
        if cache and cache.heeds_salts and is_current and stream.prompt.cache_salt is not None:
            return Hidden.NOTHING
        is_telling = (
            "low_prompt_counts" in model.vouched_for
            or (cache is not None and cache.counts_only_new_tokens)
            or (not is_current and _is_low(stream, answer))
        )
        return Hidden.BOTH_COUNTS if is_telling else Hidden.CACHED_TOKENS


def _is_low(stream: Stream, answer: Completion) -> bool:
    if not answer.prompt_tokens:
        return False
    return stream.prompt.inputs.prompt_chars() > _MANY_CHARS_PER_TOKEN * answer.prompt_tokens
