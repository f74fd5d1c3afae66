"""Where an attempt's own text meets the stem that it continues."""

from typing import NamedTuple

from keelhaul.backends.faults import AttemptError
from keelhaul.backends.usage import Usage
from keelhaul.routing.interface import Fault, Stem

# A reply that begins with this much of its stem is taken to have started again.
_OPENING_CHARS = 24


class Unrepeated(AttemptError):
    def __init__(self) -> None:
        message = "the reply did not repeat the end of the text that it was to continue"
        super().__init__(Fault.UNUSABLE, message, is_blameless=True)


class Join(NamedTuple):
    stem: Stem
    # The start of the stem that the server is sent. Its reply must begin with any rest.
    given: str
    # The server's own counts of `given` with any reasoning before it, and of the prompt without.
    tokens: int
    prompt_tokens: int
    reasoning_tokens: int = 0

    def is_sound(self, reply: str, read: int | None, *, is_whole: bool) -> bool:
        """Whether the reply goes on from the stem. False if it is too early to tell.

        `read` is the reply's own count of its prompt, once it has given one. Only that can show
        that a sampled reply has not started again. Raises AttemptError if the reply is unsound.
        """
        if read is not None:
            self._require_count(read)
        owed = self.stem.text[len(self.given) :]
        if not reply.startswith(owed):
            if owed.startswith(reply) and not is_whole:
                return False
            raise Unrepeated
        opening, start = self.stem.text.lstrip()[:_OPENING_CHARS], reply.lstrip()
        if start.startswith(opening):
            raise doubt("the reply began the text again, and did not continue it")
        return read is not None and (is_whole or not opening.startswith(start))

    def as_one_request(self, usage: Usage) -> Usage:
        """The counts of a request that had written the stem itself."""
        self._require_count(usage.prompt)
        output, reasoning = self.tokens + (usage.output or 0), self.reasoning_tokens
        return usage._replace(prompt=self.prompt_tokens, output=output, reasoning=reasoning)

    def _require_count(self, read: int | None) -> None:
        if read != self.prompt_tokens + self.tokens:
            raise doubt("the server's count of the prompt did not show that it continued the text")


def doubt(message: str) -> AttemptError:
    return AttemptError(Fault.UNUSABLE, message, is_blameless=True)
