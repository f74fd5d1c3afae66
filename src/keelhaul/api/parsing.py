"""Bodies and queries as typed values, or a refusal that names the field."""

import codecs
import difflib
import gc
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeVar
from urllib.parse import unquote_to_bytes

import msgspec
import msgspec.inspect

from keelhaul.api import limits
from keelhaul.jobs.images import check_images
from keelhaul.jobs.messages import ImagePart, Message
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobFields, JobRequest
from keelhaul.jobs.sizes import without_strings
from keelhaul.jobs.steps import Objection, first_objection, first_repeating, output_objection

T = TypeVar("T")

# A submit is checked as an append to this.
_EMPTY_JOB = JobProgress(JobRequest())
_MARKS = b"[{]},"
_NOT_MARKS = bytes(set(range(256)) - set(_MARKS))
_BLOCK_BYTES = 128 << 10
_BYTES_A_MARK = 128
_DIGITS_TO_ZERO = bytes.maketrans(b"123456789", b"0" * 9)
_TOO_MANY_DIGITS = b"0" * (limits.NUMBER_DIGITS + 1)
_STRIDE = 16
_UNKNOWN = re.compile(r"Object contains unknown field `(.*)`", re.DOTALL)
_MISSING = re.compile(r"Object missing required field `(\w+)`")


def check_size(size: int) -> None:
    if size > limits.BODY_BYTES:
        limit = f"{limits.BODY_BYTES // 2**20} MiB ({limits.BODY_BYTES} bytes)"
        raise Problem(413, "too_large", f"The body passes the size limit of {limit}.")


def count_marks(body: bytes) -> int:
    """Its commas and brackets, with those inside strings."""
    if len(body) <= _BLOCK_BYTES:
        return len(body.translate(None, _NOT_MARKS))
    # It counts five times as fast, but would slow the start of each command that reads a job.
    import numpy as np

    codes, count = np.frombuffer(body, np.uint8), 0
    for at in range(0, len(body), _BLOCK_BYTES):
        block = codes[at : at + _BLOCK_BYTES]
        # A square bracket differs from its brace only in this bit.
        folded = block | 0x20
        for found in block == ord(","), folded == ord("{"), folded == ord("}"):
            count += int(np.count_nonzero(found))
    return count


def decoding_work(body: bytes, marks: int) -> int:
    """As a size of plain text that takes as long. Each value costs far more than its bytes."""
    return len(body) + _BYTES_A_MARK * min(marks, limits.BODY_MARKS)


def check_headers(headers: Iterable[tuple[bytes, bytes]]) -> None:
    if sum([len(name) + len(value) for name, value in headers]) > limits.HEADER_BYTES:
        detail = f"The headers pass the limit of {limits.HEADER_BYTES} bytes in all."
        raise Problem(400, "malformed_http", detail)


def check_target(target: str) -> None:
    """Refuse a path or query that would be decoded as some other name than the one it holds."""
    if "#" in target:
        raise Problem(400, "invalid_request", "A `#` in the path or query must be sent as %23.")
    if "%" in target or not target.isascii():
        try:
            unquote_to_bytes(target.encode(errors="surrogateescape")).decode()
        except UnicodeError:
            detail = "The path and query must be UTF-8 text, percent-encoded."
            raise Problem(400, "invalid_request", detail) from None


def check_tenant(tenant: str | None) -> None:
    """An empty name, as from an unset variable, must not give the job to the default tenant."""
    if tenant == "":
        raise invalid("`tenant` cannot be empty. Name one, or leave it out.")


def check_message_images(messages: Sequence[Message]) -> None:
    check_images(
        [
            (f"messages[{index}].content[{place}].image_url.url", part.image_url.url)
            for index, message in enumerate(messages)
            if isinstance(message.content, tuple)
            for place, part in enumerate(message.content)
            if isinstance(part, ImagePart)
        ]
    )


def check_steps(request: JobFields) -> None:
    """The checks that need no settings."""
    if request.messages:
        check_message_images(request.messages)
    if found := first_objection(request.steps) or first_repeating(
        request.steps, request.input_text
    ):
        raise step_refusal(*found)
    if objection := output_objection(request.output_from, request.steps):
        raise invalid(f"`{objection.field}` {objection.cause}.")
    if found := _EMPTY_JOB.first_wrong_result(request.steps):
        raise step_refusal(*found)


def step_refusal(index: int, objection: Objection) -> Problem:
    return invalid(f"`steps[{index}].{objection.field}` {objection.cause}.")


def decode_body(body: bytes, shape: type[T], marks: int | None = None) -> T:
    """`marks` is the body's `count_marks` if that is known, or 0 if it was decoded before."""
    # This quick count is usually low enough to settle both limits.
    most_marks = count_marks(body) if marks is None else marks
    if most_marks > limits.BODY_MARKS or _has_many_digits(body):
        _check_values(body)
    try:
        value = msgspec.json.decode(body.removeprefix(codecs.BOM_UTF8), type=shape)
        if most_marks > 2 * limits.BODY_DEPTH and _is_too_deep(value):
            raise RecursionError
        return value
    except RecursionError:
        detail = f"The body's nesting passes the limit of {limits.BODY_DEPTH} levels."
        raise invalid(detail) from None
    except msgspec.ValidationError as error:
        raise invalid(explain(error, shape)) from None
    except msgspec.DecodeError as error:
        raise Problem(400, "malformed_json", f"The body is not JSON. {error}.") from None
    except UnicodeError:
        raise Problem(400, "malformed_json", "The body is not UTF-8 text.") from None


def decode_query(query: Mapping[str, str], shape: type[T]) -> T:
    fields = dict(query)
    if len(fields) < len(query):
        repeated, _ = Counter(name for name, _ in query.items()).most_common(1)[0]
        raise Problem(400, "invalid_request", f"The query gives `{repeated[:80]}` twice.")
    try:
        return msgspec.convert(fields, shape, strict=False)
    except msgspec.ValidationError as error:
        raise Problem(400, "invalid_request", explain(error, shape)) from None


def explain(error: msgspec.ValidationError, shape: type) -> str:
    """Reword the decoder's complaint so that it starts from the field."""
    complaint, _, place = str(error).partition(" - at `$")
    path = place[:200].strip(".`")
    parent = f"{path}." if path else ""
    if unknown := _UNKNOWN.fullmatch(complaint):
        name = unknown[1][:80]
        known = [field.encode_name for field in getattr(_type_at(shape, path), "fields", ())]
        nearest = difflib.get_close_matches(name.lower(), known, n=1)
        hint = f"Did you mean `{nearest[0]}`?" if nearest else f"The fields are: {known}."
        return f"`{parent}{name}` is not a known field. {hint}"
    if missing := _MISSING.fullmatch(complaint):
        return f"`{parent}{missing[1]}` is required."
    subject = f"`{path}`" if path else "The body"
    if "matching regex" in complaint and path in ("cursor", "through", "after"):
        return f"{subject} was cut or changed. Send it just as it came."
    if "matching regex" in complaint and path.startswith("tags["):
        return f"{subject} cannot begin with a NUL character."
    wrong = f"{subject} is wrong. {complaint[:200]}."
    if complaint.startswith("Invalid enum value") and (
        values := getattr(_type_at(shape, path), "values", ())
    ):
        return f"{wrong} The values are: {list(values)}."
    return wrong


def _type_at(shape: type, path: str) -> object:
    info: Any = msgspec.inspect.type_info(shape)
    # A field's name is the client's text, so what looks like a path may lead nowhere.
    for part in re.findall(r"\w+", path):
        inner = {field.encode_name: field.type for field in getattr(info, "fields", ())}
        info = getattr(info, "item_type", None) or inner.get(part)
        # An optional object or choice is a union with null.
        for kind in getattr(info, "types", ()):
            if hasattr(kind, "fields") or hasattr(kind, "values"):
                info = kind
                break
    return info


def _is_too_deep(value: Any) -> bool:
    level = [value if type(value) is dict else msgspec.to_builtins(value)]
    for _ in range(limits.BODY_DEPTH):
        # These are the members of the level's objects and arrays, gathered in C.
        if not (level := gc.get_referents(*level)):
            return False
    return any(type(inner) in (dict, list, tuple) for inner in level)


def _check_values(body: bytes) -> None:
    """Bound the number of values, and the work for each, before the decoder builds any of them."""
    # Each mark separates at most two strings, so a body with more quotes than that has too many
    # marks as well.
    bare = without_strings(body, 4 * limits.BODY_MARKS)
    if count_marks(bare) > limits.BODY_MARKS:
        raise Problem(
            413,
            "too_large",
            f"The body passes the limit of {limits.BODY_MARKS} commas and brackets outside text.",
        )
    if _has_many_digits(bare):
        raise invalid(f"A number in the body passes the limit of {limits.NUMBER_DIGITS} digits.")


def _has_many_digits(text: bytes) -> bool:
    # Such a run also shows in a sample, which rules it out for nearly every body.
    if _TOO_MANY_DIGITS[_STRIDE - 1 :: _STRIDE] not in text[::_STRIDE].translate(_DIGITS_TO_ZERO):
        return False
    return _TOO_MANY_DIGITS in text.translate(_DIGITS_TO_ZERO)
