"""Separate an answer from the reasoning that a server leaves in front of it."""

import itertools
import re
from collections import Counter

# Text that mentions the closing tag more often than this is about the tag.
_MOST_MENTIONS = 64
_MARK = re.compile(r'"|`+')
_FENCE_END = re.compile(r"\n[ \t]*`{3,}[ \t\r]*(\n|\Z)")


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
    # A fence that the reasoning only mentions must not pair up with one of the answer's.
    if text.count("```", 0, start) % 2 and text.count("```", end) % 2:
        next_fence_line = text.rfind("\n", 0, text.find("```", end))
        if next_fence_line >= end and _FENCE_END.match(text, next_fence_line):
            return True
    before, after = text[:start].rpartition("\n")[2], text[end:].partition("\n")[0]
    # An apostrophe is rarely a quote, so it counts as one only directly beside the tag.
    if before.endswith(("'", "\u2018")) and after.startswith(("'", "\u2019")):
        return True
    if before.count("\u201c") > before.count("\u201d") and "\u201d" in after.partition("\u201c")[0]:
        return True
    return not _unpaired(before).isdisjoint(_unpaired(after))


def _unpaired(line: str) -> set[str]:
    """Its marks that open or close a quotation, with their partners outside the line."""
    return {mark for mark, count in Counter(_MARK.findall(line)).items() if count % 2}
