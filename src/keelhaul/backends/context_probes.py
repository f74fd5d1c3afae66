"""Find out whether a server of an unknown kind cuts prompts, as Ollama behind a proxy does.

One reply cannot show a small loss, and a recount of each prompt would double a sound server's work.
So the server is first sent filler of a known length. If it counts all of that, smaller prompts fit.
If it refuses it, it does not cut. Only otherwise is each answer's prompt counted again.
"""

import asyncio
import secrets
from dataclasses import dataclass, field

from keelhaul.backends import recounts
from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.backends.dialect import OLLAMA_FINGERPRINT
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.llama_cpp import is_llama_cpp
from keelhaul.backends.overflow import says_too_long
from keelhaul.backends.pool import MAX_ROUTES, ConnectionPool
from keelhaul.backends.prompt import filler_body
from keelhaul.backends.prompt_counts import LEAST_CONTEXT, is_too_low, tokens_read
from keelhaul.backends.stream import Stream
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Completion, Fault

# A server may be restarted with another context, and no request need fail.
_TRUSTED_S = 300.0
# More filler than this costs a sound server much, unless it is so much that it is refused unread.
_MOST_READ_TOKENS = 16_384
_MOST_FILLER_TOKENS = 1 << 21
# The filler is a quarter longer than it need be, for servers that only estimate their counts.
_MARGIN = 1.25
# A cut may leave any count, so a prompt with this much text is in doubt whatever its count.
_MANY_CHARS = 8 * LEAST_CONTEXT
# A count that no recount can confirm must at least come close to the prompt's words.
_WORDS_PER_FIXED_TOKEN = 1.05
_TOO_LARGE = 413
_CUT = (
    "the server cut the prompt, since its count does not grow with filler. "
    "If it only counts low, put low_prompt_counts in the model's `vouched_for`"
)


@dataclass(slots=True)
class _Findings:
    until: float
    # The most filler that it has counted.
    read_tokens: int = 0
    refuses: bool = False
    # Whether it has cut filler, or more of that cannot reach it.
    is_suspect: bool = False
    # Whether it counts as much for a few words as for filler, so that no recount can show anything.
    has_fixed_count: bool = False
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    def clears(self, tokens: int) -> bool:
        return self.refuses or tokens <= self.read_tokens


class ContextProbes:
    """Each request goes in the slot of an attempt that waits for it, and ends with that attempt."""

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        # By server, and then by the name of the model that it is asked for.
        self._findings: dict[str, dict[str, _Findings]] = {}

    def forget(self, server: str) -> None:
        """It may be restarting."""
        self._findings.pop(server, None)

    def may_be_cut(self, stream: Stream, completion: Completion) -> bool:
        model, read = stream.model, completion.prompt_tokens
        if read is None or model.cost is not None or "low_prompt_counts" in model.vouched_for:
            return False
        if stream.fingerprint == OLLAMA_FINGERPRINT or is_llama_cpp(stream.fingerprint):
            return False
        found = self._found(stream)
        is_sizeable = read >= LEAST_CONTEXT or stream.prompt.inputs.prompt_chars() >= _MANY_CHARS
        if found.refuses or not (is_sizeable or found.is_suspect):
            return False
        return not found.clears(_most_tokens(stream, completion))

    async def require_whole_prompt(self, stream: Stream, completion: Completion) -> None:
        """Raises AttemptError if the prompt was cut, or if that cannot be ruled out."""
        found, tokens = self._found(stream), _most_tokens(stream, completion)
        async with found.lock:
            while not (found.clears(tokens) or found.is_suspect):
                await self._probe(stream, found, _filler_tokens(found, tokens, stream.model))
        if found.clears(tokens):
            return
        read = tokens_read(stream, completion)
        if found.has_fixed_count:
            is_whole = not is_too_low(stream, read, _WORDS_PER_FIXED_TOKEN)
        else:
            is_whole = await recounts.had_room(self._pool, stream, read, completion.output_tokens)
        if not is_whole:
            raise AttemptError(Fault.CONTEXT, _CUT)

    async def _count_filler(self, stream: Stream, tokens: int) -> int:
        # A server may leave out of its count what it has cached.
        request = filler_body(secrets.token_hex(4), tokens, stream.model, stream.dialect)
        return await recounts.count(self._pool, stream, request)

    async def _probe(self, stream: Stream, found: _Findings, tokens: int) -> None:
        try:
            read = await self._count_filler(stream, tokens)
        except AttemptError as error:
            if error.status == _TOO_LARGE and not says_too_long(error.wording):
                found.is_suspect = True
            elif error.fault is Fault.REJECTED or says_too_long(error.wording):
                found.refuses = True
            else:
                raise
        else:
            if read * _MARGIN < tokens or read <= found.read_tokens:
                found.has_fixed_count = read <= await self._count_filler(stream, 0)
                found.is_suspect = True
            found.read_tokens = max(found.read_tokens, read)

    def _found(self, stream: Stream) -> _Findings:
        if len(self._findings) > MAX_ROUTES:
            self._findings.clear()
        now, name = self._pool.loop.time(), stream.model.asked_for
        own = self._findings.setdefault(stream.attempt.server, {})
        if (found := own.get(name)) is None or (now > found.until and not found.lock.locked()):
            found = own[name] = _Findings(now + _TRUSTED_S)
        return found


def _most_tokens(stream: Stream, completion: Completion) -> int:
    return most_prompt_tokens(stream.prompt.inputs, stream.model) + completion.output_tokens


def _filler_tokens(found: _Findings, tokens: int, model: Model) -> int:
    """A gateway may refuse at a limit above its server's, so a modest amount is tried first."""
    wanted = 1 << int(tokens * _MARGIN).bit_length()
    if wanted <= _MOST_READ_TOKENS or found.read_tokens * _MARGIN < _MOST_READ_TOKENS:
        return min(wanted, _MOST_READ_TOKENS)
    return min(int(max(tokens, model.context_tokens) * _MARGIN), _MOST_FILLER_TOKENS)
