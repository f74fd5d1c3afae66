"""An attempt's reasoning and its text as one string, so that one offset orders and repairs both.

A transcript is either the text alone, or a mark, the reasoning, another mark and the text.
"""

MARK = "\x1e"


def unmarked(reasoning: str) -> str:
    return reasoning.replace(MARK, "\ufffd")


def has_text(encoded: bytearray) -> bool:
    """Whether the start of a transcript, in UTF-8, has got past its reasoning."""
    mark = MARK.encode()
    return not encoded.startswith(mark) or 0 < encoded.find(mark, 1) < len(encoded) - 1


class TranscriptReader:
    """Takes one transcript's pieces, in order from its start."""

    __slots__ = ("is_in_text", "text_offset")

    def __init__(self) -> None:
        self.is_in_text = False
        # How much of the transcript is known to come before the text.
        self.text_offset = 0

    def split(self, piece: str) -> tuple[str, str]:
        """The piece's reasoning, and its text."""
        if self.is_in_text or not (self.text_offset or piece.startswith(MARK)):
            self.is_in_text = True
            return "", piece
        reasoning, mark, text = piece[0 if self.text_offset else 1 :].partition(MARK)
        self.is_in_text = bool(mark)
        self.text_offset += len(piece) - len(text)
        return reasoning, text
