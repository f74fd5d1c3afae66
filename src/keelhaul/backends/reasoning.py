"""Separate an answer from the reasoning that a server leaves in front of it."""

import itertools
import re
from collections import Counter

USUAL_TAG = "think"

# Text that mentions the closing tag more often than this is about the tag.
_MOST_MENTIONS = 64
_MOST_BLOCKS = 8
# Marks are paired anew for each mention. A text that would take more work than this has no answer,
# and one that streams waits for its end.
_MOST_WORK, _MOST_LIVE_WORK = 200_000, 20_000
_MARK = re.compile(r'"|`+')
# These open a quotation even if a stray mark earlier in the line spoils the pairing.
_OPENING_MARKS = (' "', " `")
_FENCE_END = re.compile(r"`{3,}+[ \t\r]*+(\n|\Z)")
_LEADING_FENCE = re.compile(r"\n[ \t]*+```")
# The mark of a measure such as 5", or else a quotation, which may end in a digit too.
_INCHES_OR_QUOTATION = re.compile(
    r'(?<=\w)(?<![A-Za-z])"(?=[ .,;:?!)])|(?<!\S)\d[\d./]*"\Z|("[^"]*")'
)


def start_of(text: str) -> str:
    """The text from its first visible character on."""
    return text.lstrip().lstrip("\ufeff\u200b").lstrip()


def begins_with_tag(text: str, tag: str) -> bool:
    """A server that parses reasoning may leave its closing tag behind."""
    return start_of(text).startswith((f"<{tag}>", f"</{tag}>"))


def tag_of(text: str, setting: str | None) -> str:
    """The tag whose block is cut from this text, or "". By default the text must begin with it."""
    if setting is not None:
        return setting
    is_a_word = start_of(text).startswith(f"</{USUAL_TAG}> ")
    return USUAL_TAG if begins_with_tag(text, USUAL_TAG) and not is_a_word else ""


def inside_block(block: str, tag: str) -> str:
    return block.strip().removeprefix(f"<{tag}>").removesuffix(f"</{tag}>").strip()


def after_lone_closing(text: str, tag: str) -> str | None:
    """What follows the text's only tag, if that is a closing one which ends its line."""
    before, closing, after = text.partition(f"</{tag}>")
    is_alone = closing not in after and f"<{tag}>" not in before
    if not is_alone or _is_quoted(text, len(before), len(text) - len(after)):
        return None
    rest_of_line, _, answer = after.partition("\n")
    return None if rest_of_line.strip() else answer.lstrip("\r\n")


def after_reasoning(
    text: str, tag: str, *, is_whole: bool = True, may_be_cut: bool = False
) -> str | None:
    """The answer, or None if the text shows no reasoning block. It is empty if the block is open.

    The opening tag may be missing, because some chat templates put it in the prompt. Of a text
    that is not whole, it gives only an answer that no more text can change.
    """
    opening = f"<{tag}>"
    answer = _after_block(text, tag, is_whole=is_whole, may_be_cut=may_be_cut)
    for _ in range(_MOST_BLOCKS):
        if not answer or not start_of(answer).startswith(opening):
            may_open = not is_whole and answer and opening.startswith(start_of(answer))
            return None if may_open else answer
        answer = _after_block(answer, tag, is_whole=is_whole, may_be_cut=may_be_cut)
    return ""


def _is_closed_once(text: str, tag: str) -> bool:
    """A model that ends its text by itself has closed its block, even if the tag looks quoted."""
    return start_of(text).startswith(f"<{tag}>") and text.count(f"</{tag}>") == 1


def _is_too_much_work(text: str, closing: str, *, is_whole: bool) -> bool:
    """By about how many marks and lines are looked at to tell which closing tags are quoted."""
    lines = text.count("\n") if "```" in text else 0
    mentions = itertools.islice(re.finditer(re.escape(closing), text), _MOST_MENTIONS)
    work = [lines + sum(map(len, _line_around(text, *each.span()))) for each in mentions]
    if is_whole:
        # A whole text is read only once, so it may have one pass of any length.
        return sum(work) - max(work, default=0) > _MOST_WORK
    return sum(work) > _MOST_LIVE_WORK


def _after_block(text: str, tag: str, *, is_whole: bool, may_be_cut: bool) -> str | None:
    opening, closing = f"<{tag}>", f"</{tag}>"
    if is_whole and not may_be_cut and _is_closed_once(text, tag):
        return text.partition(closing)[2].lstrip("\r\n")
    if _is_too_much_work(text, closing, is_whole=is_whole):
        return "" if is_whole else None
    is_opened = start_of(text).startswith(opening)
    found = re.finditer(re.escape(closing), text)
    closings = [match.span() for match in itertools.islice(found, _MOST_MENTIONS)]
    previous_end = 0
    for start, end in closings:
        if not is_whole and _may_be_quoted(text, start, end):
            return None
        if not _is_quoted(text, start, end):
            if is_opened or not _is_part_of_answer(text[previous_end:start], opening):
                return text[end:].lstrip("\r\n")
            previous_end = end
    if not is_opened:
        return None
    return ""


def _is_part_of_answer(before: str, opening: str) -> bool:
    """Whether a closing tag follows a space in mid-line, or ends a block that the answer shows."""
    line = before.rpartition("\n")[2]
    if line.endswith(" ") and line.strip():
        return True
    at = before.rfind(opening)
    if at < 0 or _is_quoted(before, at, at + len(opening)):
        return False
    # A tag that a sentence mentions does not pair up with one at the start of a later line.
    head, tail = before[:at].rpartition("\n")[2], before[at + len(opening) :].partition("\n")[0]
    return bool(line.strip()) or not (head.strip() and tail.strip())


def _may_be_quoted(text: str, start: int, end: int) -> bool:
    """Whether a quotation is open at the tag, and text that is yet to come may close it."""
    before, after = _line_around(text, start, end)
    if _is_enclosed(before, after):
        return False
    if end == len(text) and before.endswith(_OPENING_MARKS):
        return True
    is_open = _unpaired(before) or before.count("\u201c") > before.count("\u201d")
    return bool(text.count("```", 0, start) % 2 or (is_open and end + len(after) == len(text)))


def _is_quoted(text: str, start: int, end: int) -> bool:
    # A fence that the reasoning only mentions must not pair up with one of the answer's.
    if text.count("```", 0, start) % 2 and text.count("```", end) % 2:
        fence = text.find("```", end)
        line_start = text.rfind("\n", 0, fence)
        is_bare = line_start >= end and not text[line_start:fence].strip()
        is_in_code = len(_LEADING_FENCE.findall("\n" + text[:start])) % 2
        follows_code = is_in_code and not text[fence - 1].isspace()
        if (is_bare or follows_code) and _FENCE_END.match(text, fence):
            return True
    before, after = _line_around(text, start, end)
    # An apostrophe is rarely a quote, so it counts as one only directly beside the tag.
    if before.endswith(("'", "\u2018")) and after.startswith(("'", "\u2019")):
        return True
    if _is_enclosed(before, after):
        return True
    if before.count("\u201c") > before.count("\u201d") and "\u201d" in after.partition("\u201c")[0]:
        return True
    opened = _unpaired(before) & _unpaired(_INCHES_OR_QUOTATION.sub(r"\1", before))
    return not opened.isdisjoint(_unpaired(after))


def _is_enclosed(before: str, after: str) -> bool:
    """Whether the tag is a quotation by itself, whatever else its line goes on to hold."""
    if after[:1] != before[-1:]:
        return False
    return before.endswith(_OPENING_MARKS) or after[:1] in _unpaired(before)


def _line_around(text: str, start: int, end: int) -> tuple[str, str]:
    """What is before and after a tag in its line, past which no quotation goes."""
    return text[:start].rpartition("\n")[2], text[end:].partition("\n")[0]


def _unpaired(line: str) -> set[str]:
    """Its marks that open or close a quotation, with their partners outside the line."""
    return {mark for mark, count in Counter(_MARK.findall(line)).items() if count % 2}
