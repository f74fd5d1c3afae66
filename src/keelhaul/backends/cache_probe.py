"""Whether a server takes a `cache_salt`, and whether that keeps its prefix caches apart.

vLLM and SGLang do both. llama.cpp takes the field and ignores it, and some providers refuse it.
"""

import random
import secrets
from typing import NamedTuple

from keelhaul.backends.probes import Asker, Question, fresh_message

# A cache holds only whole blocks, so the prompt must have several of them.
_WORDS = 600
# Each is one token in any vocabulary.
_VOCABULARY = "the", "and", "for", "with", "that", "from", "this", "not"
# Behind a balancer, one request with another salt may miss merely by reaching another server.
_OTHER_SALTS = 2


class Cache(NamedTuple):
    # A request was shown to miss what another salt had cached.
    heeds_salts: bool
    # Its count of a prompt's tokens falls when some are cached, and so tells as much.
    counts_only_new_tokens: bool


async def _takes_salts(asker: Asker) -> bool | None:
    """A refusal can have any wording, so only the same request without the field tells."""
    messages = [fresh_message("Say OK.")]
    if (await asker.chat(messages, cache_salt=_new_salt())).refusal is None:
        return True
    return None if (await asker.chat(messages)).refusal else False


async def _cache(asker: Asker) -> Cache | None:
    half = min(_WORDS, asker.model.context_tokens // 2) // 2
    start, end = (" ".join(random.choices(_VOCABULARY, k=half)) for _ in range(2))
    short = fresh_message(start)
    whole = [short | {"content": f"{short['content']} {end}"}]
    salt = _new_salt()
    if (first := await asker.chat(whole, cache_salt=salt)).refusal is not None:
        first, again = await asker.chat(whole), await asker.chat(whole)
        return None if again.refusal else Cache(False, again.usage.prompt != first.usage.prompt)
    again = await asker.chat(whole, cache_salt=salt)
    shared = Cache(False, again.usage.prompt != first.usage.prompt)
    if not (hit := again.usage.cached) and not shared.counts_only_new_tokens:
        return None
    if not hit or first.usage.cached:
        return shared
    for _ in range(_OTHER_SALTS):
        other = await asker.chat([short], cache_salt=_new_salt())
        if other.usage.cached or not other.usage.prompt:
            return shared
    # Those missed by their salts only if the text was still there. Had they put it back, the cache
    # would hold no more than its start.
    kept = (await asker.chat(whole, cache_salt=salt)).usage.cached or 0
    return shared._replace(heeds_salts=True) if kept > (other.usage.prompt or 0) else None


def _new_salt() -> str:
    return secrets.token_hex(16)


TAKES_SALTS = Question("takes salts", _takes_salts)
CACHE = Question("cache", _cache)
