"""Ask servers to put several tokens in each event, where that cannot change an answer.

vLLM takes `stream_interval` in a request. Its parsers for tool calls and for reasoning have lost
and misplaced text when given several tokens at once, so only plain text is asked for in this way.
"""

import math
from dataclasses import dataclass

from keelhaul.backends.pool import MAX_ROUTES
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Model
from keelhaul.jobs.sampling import STANDARD_OPTIONS
from keelhaul.routing.interface import Completion

# The time between events that is aimed at. A server can slow down fivefold before the router takes
# that for silence.
EVENT_GAP_S = 0.4
OVERDUE_S = 4 * EVENT_GAP_S
_FEWEST_TOKENS, _MOST_TOKENS = 4, 48
# A shorter answer shows neither a server's pace nor what it does with the field.
_TELLING_TOKENS = 32
# Speculative decoding, and text outside ASCII, put a few tokens in an event unasked.
_MOST_TOKENS_UNASKED = 4
# A server that ignored the field, or failed a request that had it, is left alone for this long.
ASK_AGAIN_S = 600.0
# Any other option may turn reasoning on.
_PLAIN_OPTIONS = STANDARD_OPTIONS - {"reasoning_effort"}


@dataclass(slots=True)
class _Server:
    tokens_per_s: float
    # In the latest stream that did not ask.
    tokens_per_event: float
    heeds: bool = False
    ask_at: float = -math.inf
    # Until a server has heeded the field, no request has it while another that does awaits text.
    on_trial_until: float = -math.inf


class Intervals:
    def __init__(self) -> None:
        # By model and address: those that have given a plain answer.
        self._servers: dict[tuple[str, str], _Server] = {}
        self._reasoning_models: set[str] = set()

    def choose(self, now: float, prompt: Prompt, model: Model, url: str) -> int | None:
        """The `stream_interval` for a request that nobody watches."""
        server, step = self._servers.get((model.name, url)), prompt.step
        if server is None or now < server.ask_at or server.tokens_per_event > _MOST_TOKENS_UNASKED:
            return None
        if step.tools or model.reasoning_tag or model.name in self._reasoning_models:
            return None
        if prompt.join is not None and prompt.join.stem.reasoning:
            return None
        if step.sampling and not _PLAIN_OPTIONS.issuperset(step.sampling):
            return None
        tokens = min(int(server.tokens_per_s * EVENT_GAP_S), _MOST_TOKENS)
        if tokens < _FEWEST_TOKENS or now < server.on_trial_until:
            return None
        if not server.heeds:
            server.on_trial_until = now + ASK_AGAIN_S
        return tokens

    def is_heeded(self, model: str, url: str) -> bool:
        return self._servers[model, url].heeds

    def observe(
        self,
        now: float,
        model: str,
        url: str,
        interval: int | None,
        answer: Completion,
        events: int,
        duration_s: float,
    ) -> None:
        key, tokens = (model, url), answer.output_tokens
        if answer.prompt_tokens is None:
            # With no count of tokens, only that of events shows an answer that was cut short.
            self._servers.pop(key, None)
        if answer.prompt_tokens is None or tokens < _TELLING_TOKENS or duration_s <= 0:
            return
        pace, size = tokens / duration_s, tokens / events
        if (server := self._servers.get(key)) is None:
            if interval is not None:
                return
            if len(self._servers) >= 2 * MAX_ROUTES:
                self._servers.clear()
            server = self._servers[key] = _Server(pace, size)
        # A slower pace is believed at once, since too long a gap looks like a fault.
        server.tokens_per_s = min(pace, 1.1 * server.tokens_per_s)
        if interval is None:
            server.tokens_per_event = size
        else:
            server.heeds = size > 1.5 * server.tokens_per_event
            if not server.heeds:
                server.ask_at = now + ASK_AGAIN_S

    def note_text(self, model: str, url: str) -> None:
        if (server := self._servers.get((model, url))) is not None:
            server.on_trial_until = -math.inf

    def note_overdue(self, model: str, url: str) -> None:
        """The server has slowed down, so a request that does not ask must show its pace afresh."""
        self._servers.pop((model, url), None)

    def note_reasoning(self, model: str) -> None:
        self._reasoning_models.add(model)

    def note_failure(self, now: float, model: str, url: str, *, had_text: bool = False) -> None:
        server = self._servers.get((model, url))
        if server is not None and not (had_text and server.heeds):
            server.heeds, server.ask_at = False, now + ASK_AGAIN_S
