"""The live text that has reached this process, kept so that another executor can go on from it."""

from keelhaul.jobs.transcript import has_text
from keelhaul.leader.drafts import MOST_CHARS_A_PIECE, Held


class ShownText:
    """One attempt's. Its watchers in a process share it, so a crowd keeps only one copy."""

    __slots__ = ("__weakref__", "_chars", "_encoded", "_is_ragged", "_model", "copy_for")

    def __init__(self, model: str) -> None:
        self._model, self.copy_for = model, ""
        # Small pieces would take many times their size as strings.
        self._encoded, self._chars = bytearray(), 0
        # Whether its last piece was cut to size, and so perhaps inside a token.
        self._is_ragged = False

    def add(self, offset: int, text: str) -> None:
        """A piece may repeat text, or leave a gap."""
        if 0 <= (seen := self._chars - offset) < len(text):
            self._encoded += text[seen:].encode()
            self._chars = offset + len(text)
            self._is_ragged = len(text) == MOST_CHARS_A_PIECE

    def held(self, handout: int) -> Held:
        is_stem = has_text(self._encoded) and not self._is_ragged
        return Held(handout, self._model, self._encoded.decode() if is_stem else "", self.copy_for)
