"""A toy language whose texts prove where they came from.

A user's word is `u`, the mark of its message and random digits. A model's word is `w`, random
digits and a signature of the prompt, the word's place and the word before. An answer's last word
begins with `z` instead. So a gap, a repeat, a splice of two answers, a lost ending and a prompt
that differs in one word all show in the text alone.
"""

import hashlib
import re
import secrets

WORD = re.compile(r"u[0-9a-f]{60}|[wz][0-9a-f]{14}")
# These find one message, or one answer, wherever its text has been copied.
MARK = re.compile(r"u[0-9a-f]{12}(?=[0-9a-f]{48})|z[0-9a-f]{14}")


def user_text(size):
    mark = secrets.token_hex(6)
    return " ".join(f"u{mark}{secrets.token_hex(24)}" for _ in range(size // 62 + 1))


def digest(*texts):
    """Of the toy words alone, since each protocol and template puts its own text around them."""
    words = [word for text in texts for word in WORD.findall(text)]
    return hashlib.sha256(" ".join(words).encode()).hexdigest()[:16]


def marks(*texts):
    return sorted({mark for text in texts for mark in MARK.findall(text)})


def next_word(prompt, earlier, *, is_last, draw=None):
    start = ("z" if is_last else "w") + (draw or secrets.token_hex(3))
    signed = f"{prompt} {len(earlier)} {earlier[-1:]} {start}"
    return start + hashlib.sha256(signed.encode()).hexdigest()[:8]


def spelled(word, place):
    """The word as a token, with white space and characters that follow from the word itself."""
    space = "" if place == 0 else "\n\n" if word[-1] == "0" else " "
    return space + word + {"1": "é", "2": "🙂", "3": '"\\'}.get(word[-2], "")


def thought(attempt, place, total):
    return f"r{attempt}-{place}-{total} "


def flaw_in_reasoning(reasoning, text):
    """Each attempt's must run from its start. The last must be whole, and have led to the text."""
    attempt, place, total = None, 0, 0
    for word in reasoning.split():
        if not (parts := re.fullmatch(r"r(\w+)-(\d+)-(\d+)", word)):
            return f"its reasoning has {word!r}"
        if int(parts[2]) != (place if parts[1] == attempt else 0):
            return f"its reasoning has {word} after {place} words of {attempt}"
        attempt, place, total = parts[1], int(parts[2]) + 1, int(parts[3])
    if attempt and text and (place < total or text[1:7] != attempt):
        return f"its reasoning ends after {place} words of {attempt}, and its text is {text[:7]}"
    return None


def flaw(prompt, text, *, is_whole):
    """Why the text cannot be an answer to the prompt with this digest, or its start."""
    words = WORD.findall(text)
    for place, word in enumerate(words):
        if word != next_word(prompt, words[:place], is_last=word[0] == "z", draw=word[1:7]):
            return f"word {place} of {len(words)} does not follow"
    written = "".join(spelled(word, place) for place, word in enumerate(words))
    if is_whole and not (words and words[-1][0] == "z"):
        return "its end is missing"
    if is_whole and text != written:
        return "the text between its words has changed"
    return None
