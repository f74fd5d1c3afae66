"""The limit on text that a `prompt` repeats, by which a small job could become a huge request."""

from collections import Counter
from collections.abc import Mapping

import msgspec

from keelhaul.jobs.template import Template

# A text counts toward its tenant's share once, so its copies need a bound of their own.
FREE_COPIES = 2
MAX_REPEATED_BYTES = 1 << 20
CAUSE = f"passes the limit of {MAX_REPEATED_BYTES >> 20} MiB on text that it quotes more than twice"


def repeats_too_much(prompt: Template, texts: Mapping[str, str]) -> bool:
    """Names that are not among `texts` count as empty."""
    # They are counted by text, since each skipped step gives an output another name.
    copies: Counter[str] = Counter()
    for name, count in prompt.quotes.items():
        copies[texts.get(name, "")] += count
    repeated = sum(
        (count - FREE_COPIES) * len(msgspec.json.encode(text))
        for text, count in copies.items()
        if text and count > FREE_COPIES
    )
    return repeated > MAX_REPEATED_BYTES
