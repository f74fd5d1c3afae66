"""Sends the short requests by which a server shows that it will continue a stem."""

import asyncio
import functools
from collections.abc import Callable
from typing import Any

from keelhaul.backends import continuing
from keelhaul.backends.continuing import CONTINUES, CONTINUES_AFTER_REASONING, CannotContinue, Tried
from keelhaul.backends.dialect import Dialect
from keelhaul.backends.exchange import FetchError, UnreachableError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.joins import Join
from keelhaul.backends.pool import ConnectionPool, Endpoint, route
from keelhaul.backends.probes import Probes, Question, Reply, reply_in
from keelhaul.backends.prompt import Prompt, Trial, trial_body
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Attempt, Fault, Stem

# It is the router that decides when to give up.
_TIMEOUT_S = 3600.0
# A count that meets a 5xx or a lost connection is sent again after each of these.
_RETRY_PAUSES_S = 0.0, 0.1


class Continuer:
    """The requests go one at a time, in the attempt's slot."""

    def __init__(
        self, pool: ConnectionPool, probes: Probes, may_send: Callable[[Attempt], bool]
    ) -> None:
        self._pool, self._probes, self._may_send = pool, probes, may_send

    async def join(
        self,
        attempt: Attempt,
        stem: Stem,
        prompt: Prompt,
        model: Model,
        dialect: Dialect,
        *,
        backs_off: bool = True,
    ) -> Join:
        """Raises CannotContinue, or AttemptError if the server may do better later."""
        is_fit = continuing.may_continue(prompt, model) and continuing.is_clear_of_tags(stem, model)
        if stem.model != model.name or not is_fit:
            raise CannotContinue("its model may not continue this text")
        ask = functools.partial(self._try, attempt, prompt, model, dialect)
        question: Question[Any] = CONTINUES_AFTER_REASONING if stem.reasoning else CONTINUES
        asked = attempt.server, model, question
        if self._probes.is_due(*asked):
            if error := await asyncio.shield(self._probes.ask(*asked)):
                raise error
            attempt.kept_alive_at = self._pool.loop.time()
        if not (verdict := self._probes.known(*asked)):
            raise CannotContinue("it failed its probe")
        try:
            if stem.reasoning:
                return await continuing.check_after_reasoning(ask, stem, backs_off=backs_off)
            return await continuing.check(ask, stem, verdict, backs_off=backs_off)
        except CannotContinue:
            self._probes.forget(*asked)  # The server may have been replaced.
            raise

    async def _try(
        self, attempt: Attempt, prompt: Prompt, model: Model, dialect: Dialect, trial: Trial
    ) -> Tried:
        body = trial_body(prompt, model, dialect, trial)
        chats = route("POST", model.address(attempt.server), "/chat/completions", model.api_key)
        may_send = functools.partial(self._may_send, attempt)
        for pause_s in (*_RETRY_PAUSES_S, None):
            try:
                reply = await self._ask(chats, body, may_send)
                break
            except AttemptError as error:
                if error.fault is Fault.OVERLOADED:
                    raise
                if pause_s is None or error.fault is not Fault.BROKEN:
                    raise CannotContinue(str(error)) from None
            await asyncio.sleep(pause_s)
        if reply.usage.prompt is None:
            raise CannotContinue("it gave no count of tokens")
        attempt.kept_alive_at = self._pool.loop.time()
        return Tried(reply.text, reply.usage.prompt)

    async def _ask(self, chats: Endpoint, body: bytes, may_send: Callable[[], bool]) -> Reply:
        try:
            status, reply = await fetch(self._pool, chats, body, _TIMEOUT_S, may_send=may_send)
        except FetchError as error:
            fault = Fault.UNREACHABLE if isinstance(error, UnreachableError) else Fault.BROKEN
            raise AttemptError(fault, str(error)) from None
        if status != 200:
            raise status_error(status, reply)
        return reply_in(reply)
