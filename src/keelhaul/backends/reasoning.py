"""Separate an answer from the reasoning that a server leaves in front of it."""

import itertools
import re

# Text that mentions the closing tag more often than this is about the tag.
_MOST_MENTIONS = 64
_QUOTES = (('"', '"'), ("`", "`"), ("\u201c", "\u201d"))


def after_reasoning(text: str, tag: str, *, is_whole: bool = True) -> str | None:
    """The answer, or None if the text shows no reasoning block. It is empty if the block is open.

    The opening tag may be missing, because some chat templates put it in the prompt.
    """
    opening = f"<{tag}>"
    found = re.finditer(re.escape(f"</{tag}>"), text)
    closings = [match.span() for match in itertools.islice(found, _MOST_MENTIONS)]
    unquoted = (span for span in closings if not _is_quoted(text, *span))
    if text.lstrip().startswith(opening):
        # Quotes may pair up by chance, so if every closing tag looks quoted, one of them is used
        # anyway.
        _, end = next(itertools.chain(unquoted, closings if is_whole else ()), (0, len(text)))
        return text[end:].lstrip("\r\n")
    for start, end in unquoted:
        if opening in text[:start]:
            break
        line = text[text.rfind("\n", 0, start) + 1 : start]
        if not (line.endswith(" ") and line.strip()):
            return text[end:].lstrip("\r\n")
    return None


def _is_quoted(text: str, start: int, end: int) -> bool:
    if text.count("```", 0, start) % 2 and text.find("```", end) >= 0:
        return True
    before, after = text[:start].rpartition("\n")[2], text[end:].partition("\n")[0]
    # An apostrophe is rarely a quote, so it counts as one only directly beside the tag.
    if before.endswith(("'", "\u2018", "`")) and after.startswith(("'", "\u2019", "`")):
        return True
    return any(
        right in after
        and (before.count(left) % 2 if left == right else before.count(left) > before.count(right))
        for left, right in _QUOTES
    )
