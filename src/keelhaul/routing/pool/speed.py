"""How fast one model's servers are, as measured from here."""

import math

import msgspec

from keelhaul.routing.pool.prefill import Prefill

MEMORY = 50
# Where an estimate could get a job refused, it is scaled by n / (n + this) after n requests.
HALF_TRUSTED = 5
# A first request may also be waiting on a new connection or on a busy process.
SETTING_UP_S = 0.5
# Hardly any model server is quicker, so a flood is limited even before one has shown its speed.
LEAST_UNMEASURED_S = 0.1
# A stream of this many tokens, or of these seconds, shows a server's pace. One that ran alone moves
# the idle pace this part of the way.
PACED_TOKENS, PACED_S, ALONE_RATE = 50, 1.0, 0.5


class Speed(msgspec.Struct):
    """Running means over about the last `MEMORY` requests."""

    samples: int = 0
    # Until a model has been measured, it is taken to be quick, so that it gets tried.
    tokens: float = 100.0
    decode_s: float = 0.5
    # While none has finished: the longest that one has run.
    longest_unfinished_s: float = 0.0
    prefill_s: float = 0.0
    prefill: Prefill = msgspec.field(default_factory=Prefill)
    # The time for a token on a server that runs nothing else.
    idle_token_s: float = math.inf
    # The longest pause within a stream.
    pause_s: float = 0.0
    output_chars: float = 400.0
    # The part of `tokens` that is reasoning which the servers do not stream.
    unseen_tokens: float = 0.0
    prompt_chars_per_token: float = 4.0
    # The least KV memory that its servers publish. It is here so that a router which takes over
    # has it before its own readings come.
    kv_tokens: int | None = None
    # The number of finished requests, each weighted by how typical it is likely to be.
    experience: float = 0.0

    @property
    def step_s(self) -> float:
        return self.prefill_s + self.decode_s

    @property
    def least_step_s(self) -> float:
        """A cautious lower estimate of a step's time."""
        if self.samples:
            return self.step_s * self.samples / (self.samples + HALF_TRUSTED)
        return max(self.longest_unfinished_s - SETTING_UP_S, LEAST_UNMEASURED_S)

    @property
    def token_s(self) -> float:
        return self.decode_s / self.tokens

    @property
    def least_token_s(self) -> float:
        return min(self.idle_token_s, self.decode_s / self.tokens)

    @property
    def chars_per_token(self) -> float:
        return max(self.output_chars / self.tokens, 1.0)

    def seconds(self, prompt_chars: int, tokens: float = 0, cached_chars: float = 0.0) -> float:
        """With no `tokens`, the time until the first one."""
        is_fitted = self.prefill.samples > 0
        first_s = self.prefill.seconds(prompt_chars, cached_chars) if is_fitted else self.prefill_s
        return first_s + tokens * self.decode_s / self.tokens

    def unseen_s(self, tokens: float) -> float:
        """How long an output of this length is silent for, after its prompt has been read."""
        return tokens * self.unseen_tokens / self.tokens * self.token_s

    def observe(
        self,
        prefill_s: float,
        tokens: int,
        chars: int,
        decode_s: float,
        pause_s: float,
        unseen: int = 0,
    ) -> None:
        self.samples += 1
        rate = 1 / min(self.samples, MEMORY)
        self.tokens += rate * (max(tokens, 1) - self.tokens)
        self.unseen_tokens += rate * (unseen - self.unseen_tokens)
        self.output_chars += rate * (chars - self.output_chars)
        self.decode_s += rate * (max(decode_s, 1e-6) - self.decode_s)
        self.prefill_s += rate * (prefill_s - self.prefill_s)
        self.pause_s += rate * (pause_s - self.pause_s)

    def observe_pace(self, tokens: float, decode_s: float, *, is_alone: bool) -> None:
        """Company only slows a request, so any other than a lone one gives an upper bound."""
        if tokens < (1 if decode_s >= PACED_S else PACED_TOKENS):
            return
        if (token_s := max(decode_s, 1e-6) / tokens) < self.idle_token_s:
            self.idle_token_s = token_s
        elif is_alone:
            self.idle_token_s += ALONE_RATE * (token_s - self.idle_token_s)

    def rest(self, rate: float) -> None:
        """Forgets this part of the slowness that load has caused.

        A model that looks slow gets no requests, and so nothing else would show that it has gone.
        """
        self.decode_s += rate * min(self.idle_token_s * self.tokens - self.decode_s, 0.0)
        self.prefill.delay_s *= 1 - rate

    def observe_unfinished(
        self, age_s: float, prefill_s: float, decode_s: float, chars: int
    ) -> None:
        """Before any request has finished, the oldest stream shows the speed."""
        if age_s > self.longest_unfinished_s:
            self.longest_unfinished_s = age_s
            self.prefill_s = max(self.prefill_s, prefill_s)
            if chars and decode_s > SETTING_UP_S:
                self.decode_s = decode_s * self.output_chars / chars

    def observe_pause(self, pause_s: float) -> None:
        """Learns from a stream that went on after a long pause, as on a very slow server."""
        self.pause_s += max(pause_s - self.pause_s, 0.0) / min(self.samples + 1, MEMORY)

    def observe_prompt(self, chars: int, tokens: int) -> None:
        # In a short prompt the chat template's own tokens would hide the ratio.
        if tokens >= 200 and chars:
            rate = 1 / min(self.samples + 1, 10)
            self.prompt_chars_per_token += rate * (chars / tokens - self.prompt_chars_per_token)
