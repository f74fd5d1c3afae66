"""A step's `prompt`, in which `{{NAME}}` stands for the input or an earlier step's output."""

import re
from array import array
from collections import Counter
from collections.abc import Mapping

INPUT = "input"
# Only in a step with `for_each`.
ITEM = "item"
# Each costs time whenever its prompt is checked, measured or sent.
MAX_MARKS = 20_000

_SPECIAL = re.compile(r"\{\{\{\{|\{\{([^\W\d]\w*)\}\}")
_BRACED = re.compile(r"\{\{\{\{|\{\{([^{}]+)\}\}")


def names_in(template: str) -> list[str]:
    return [name for name in _SPECIAL.findall(template) if name]


def unexpanded_in(template: str) -> list[str]:
    """What stands in double braces, but is no identifier and so would be sent as it is."""
    found = _BRACED.findall(template)
    return [text for text in found if text and not _SPECIAL.fullmatch(f"{{{{{text}}}}}")]


class Template:
    """One that has been scanned. It may be megabytes, and is used for each item and round."""

    __slots__ = ("_ends", "_starts", "_text", "own_chars", "quotes")

    def __init__(self, text: str) -> None:
        self._text = text
        # Where each name or escape is, with its braces.
        self._starts, self._ends = array("I"), array("I")
        # The characters that are its own once it is expanded, and how often it has each name.
        self.own_chars, self.quotes = len(text), Counter[str]()
        for found in _SPECIAL.finditer(text):
            self._starts.append(found.start())
            self._ends.append(found.end())
            if found[1]:
                self.own_chars -= len(found[0])
                self.quotes[found[1]] += 1
            else:
                self.own_chars -= len("{{")

    def expand(self, texts: Mapping[str, str]) -> str:
        """Expands in one pass, so that inserted text is never expanded again."""
        text, pieces, done = self._text, [], 0
        for start, end in zip(self._starts, self._ends, strict=True):
            name = text[start + 2 : end - 2]
            pieces += [text[done:start], texts[name] if name else "{{"]
            done = end
        return "".join([*pieces, text[done:]])
