"""A step's `prompt`, in which `{{NAME}}` stands for the input or an earlier step's output."""

import re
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


def expand(template: str, texts: Mapping[str, str]) -> str:
    """Expands in one pass, so that inserted text is never expanded again."""
    return _SPECIAL.sub(lambda found: texts[found[1]] if found[1] else "{{", template)


def measure(template: str) -> tuple[int, Counter[str]]:
    """The characters that are its own once it is expanded, and how often it has each name."""
    found = Counter(_SPECIAL.findall(template))
    escapes = found.pop("", 0)
    named = sum([(len(name) + len("{{}}")) * times for name, times in found.items()])
    return len(template) - named - escapes * len("{{"), found
