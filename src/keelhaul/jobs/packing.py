"""How a job's text is laid out in bytes, in the log and in the archive.

A record's body is compressed once, by its author, and stays so on the wire, in memory and on disk.
But a job's steps have much in common. So when it ends, all of it is compressed again as one text,
which is about a third smaller, and every replica archives that.

A large request is a small head, and then frames with what only a model needs to see. Nodes pass
those on and store them unread, also when the job ends. A conversation's frames are cut where its
earlier turns ended, so that a leader can leave out those that it has already. See `shared_text.py`.
"""

import hashlib
import math
import struct
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import accumulate, islice, pairwise, starmap
from typing import Any, NamedTuple

import msgspec
import pybase64
import zstandard
from msgspec.structs import astuple, replace

from keelhaul.jobs import format_1
from keelhaul.jobs.compression import compress, compress_harder, decompress
from keelhaul.jobs.messages import MeasuredMessages, Message, ToolCall
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.records import Accepted, Addition, Entry, StepDone
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import SKIPPED, Decision, Option, StepResult

# Larger jobs compress well enough record by record, and would hold up a process for over 0.5 ms.
_MOST_REPACKED_BYTES = 64 << 10
# These precede a repacked job: a mark, and when it was accepted and ended. Only its leader knows.
_TIMES, _TIMES_MARK = struct.Struct("<cdd"), b"t"

# These precede a large request's head: a mark, the head's size, and that of all the text, expanded.
_HEAD, _HEAD_MARK = struct.Struct("<cII"), b"h"
_LEAST_FRAMED_BYTES = 8 << 10
_FRAME_BYTES = 64 << 10
# The text ends with these, after its last message. They are in no turn's frames.
_CLOSING = b"]]"
_CLOSING_FRAME = compress(_CLOSING)
_PACKED_CLOSING = msgspec.msgpack.encode(_CLOSING_FRAME)
# The turns of a chat may go to any partition, so the last that one has seen may be far back.
MOST_TURNS = 64
_DIGEST_BYTES = 16
# A request that leaves out earlier turns has at most this much but for its last, and saves as much.
_LATEST_BYTES = 32 << 10
# A shorter request is parsed in under 0.1 ms.
_LEAST_KEPT_BYTES = 64 << 10
# This precedes a frame that holds base64 decoded. Every other frame is Zstandard's.
_DECODED_MARK = b"b"
# A sample of an image has nearly all 64 letters. Text with fewer, such as hex, compresses better.
_SAMPLE_STRIDE, _LEAST_LETTERS = 251, 56

# An append's steps are followed by the version of the settings that accepted them. It is in a
# skippable frame of Zstandard's.
_VERSION_BYTES = 6
_VERSION_MARK = struct.pack("<II", 0x184D2A50, _VERSION_BYTES)

# JSON, because metadata may hold numbers that MessagePack cannot, and because the routing records'
# rounded numbers take half as much room in decimal.
_to_json = msgspec.json.Encoder().encode
_from_json = msgspec.json.Decoder().decode
_decode_request = msgspec.json.Decoder(JobRequest).decode
_to_msgpack = msgspec.msgpack.Encoder().encode
_decode_history = msgspec.msgpack.Decoder(list[Entry]).decode
_ROUTING = StepResult.__struct_fields__.index("routing")
_OPTIONS = Decision.__struct_fields__.index("options")


class _ResultStart(msgspec.Struct, array_like=True, gc=False):
    output: msgspec.Raw
    model: str
    quality_score: float | None
    output_tokens: int


class Input(msgspec.Struct, array_like=True, gc=False):
    """What the frames hold, with what changes least from turn to turn first."""

    tools_by_step: list[tuple[dict[str, Any], ...] | None]
    input: str
    messages: tuple[Message, ...] | None


class Turn(NamedTuple):
    """The start of a request's text, as far as an earlier request's may have gone."""

    digest: bytes
    # How many of the request's frames that takes. 0 if it has left them out.
    frames: int


_decode_start = msgspec.json.Decoder(_ResultStart).decode
_decode_input = msgspec.json.Decoder(Input).decode
_decode_messages = msgspec.json.Decoder(list[Message]).decode
_decode_frames = msgspec.msgpack.Decoder(list[bytes]).decode


def expand(body: bytes) -> bytes:
    """The bodies in a history that was compressed as a whole are not compressed themselves."""
    return decompress(body) if body.startswith(zstandard.FRAME_HEADER) else body


def expanded_bytes(body: bytes) -> int:
    if body.startswith(zstandard.FRAME_HEADER):
        return zstandard.frame_content_size(body)
    return _HEAD.unpack_from(body)[2] if body.startswith(_HEAD_MARK) else len(body)


def pack_request(request: JobRequest) -> bytes:
    return pack_with_turns(request)[0]


def pack_with_turns(request: JobRequest, *, may_omit: bool = False) -> tuple[bytes, list[Turn]]:
    """If the request may share its text, also its latest turns. The last is the request itself.

    `may_omit` is for a reader that probably has the earlier turns' frames.
    """
    if request.body_digest is not None:
        request = replace(request, overrides_digest=None)
    whole = Input([step.tools for step in request.steps], request.input, request.messages)
    if not (added := _messages_by_turn(request)):
        if len(text := _to_json(whole)) < _LEAST_FRAMED_BYTES:
            return compress(_to_json(request)), []
        return _pack_head(request, len(text)) + _to_msgpack(_frames(text)), []
    # Digests are of MessagePack, which escapes nothing and so is written seven times as fast.
    digested = [b"".join(map(_to_msgpack, messages)) for messages in added]
    opening = _to_json(replace(whole, messages=())).removesuffix(_CLOSING)
    sizes = [len(opening) + len(digested[0]), *map(len, digested[1:])]
    if sum(sizes) < _LEAST_FRAMED_BYTES:
        return compress(_to_json(request)), []
    omitted = _count_earlier(sizes) if may_omit else 0
    frames, turns, hasher, size = list[bytes](), [], hashlib.sha256(opening), 0
    for count, messages in enumerate(added, 1):
        hasher.update(digested[count - 1])
        if count > omitted:
            text = (opening if count == 1 else b",") + _to_json(messages)[1:-1]
            frames += _frames(text)
            size += len(text)
        if count >= omitted:
            turns.append(Turn(hasher.digest()[:_DIGEST_BYTES], len(frames)))
    return join_request(_pack_head(request, size), frames), turns


def _pack_head(request: JobRequest, framed_bytes: int) -> bytes:
    # A client's step is of a stricter type, which refuses a `tool_choice` with no `tools`.
    steps = tuple([replace(StepRequest(*astuple(step)), tools=None) for step in request.steps])
    rest = _to_json(replace(request, input="", messages=None, steps=steps))
    head = compress(rest)
    return _HEAD.pack(_HEAD_MARK, len(head), len(rest) + framed_bytes) + head


def _count_earlier(sizes: list[int]) -> int:
    """How many of the first turns are worth leaving out."""
    ends = list(accumulate(sizes))
    count = min(bisect_left(ends, ends[-1] - _LATEST_BYTES) + 1, len(sizes) - 1)
    return count if ends[count - 1] >= _LATEST_BYTES else 0


def _messages_by_turn(request: JobRequest) -> list[tuple[Message, ...]]:
    """What each turn adds. It is empty for a request that may not share its text."""
    if (messages := request.messages) is None:
        return []
    # A turn ended wherever a model answered.
    answers = (at for at in range(len(messages) - 1, 0, -1) if messages[at].role == "assistant")
    ends = sorted(islice(answers, MOST_TURNS))
    if not ends or request.is_background or request.is_read_with_input:
        return []
    return [messages[start:end] for start, end in pairwise([0, *ends, len(messages)])]


def with_earlier_turns(body: bytes, earlier: list[bytes], replaced: int) -> bytes:
    """A request that left turns out, with `earlier` in place of its first `replaced` frames."""
    head, frames = split_request(body)
    mark, head_bytes, size = _HEAD.unpack_from(head)
    size += sum(map(_text_bytes, earlier)) - sum(map(_text_bytes, frames[:replaced]))
    head = _HEAD.pack(mark, head_bytes, size) + head[_HEAD.size :]
    return join_request(head, earlier + frames[replaced:])


def has_turns(body: bytes) -> bool:
    return body.startswith(_HEAD_MARK) and body.endswith(_PACKED_CLOSING)


def is_kept_parsed(body: bytes) -> bool:
    """Whether an executor keeps this turn for the next."""
    return expanded_bytes(body) >= _LEAST_KEPT_BYTES and has_turns(body)


def split_request(body: bytes) -> tuple[bytes, list[bytes]]:
    """The head of a request that has turns, and their frames."""
    end = _end_of_head(body)
    return body[:end], _decode_frames(memoryview(body)[end:])[:-1]


def join_request(head: bytes, frames: Iterable[bytes]) -> bytes:
    return head + _to_msgpack([*frames, _CLOSING_FRAME])


def pack_frames(frames: list[bytes]) -> bytes:
    return _to_msgpack(frames)


def unpack_frames(body: bytes) -> list[bytes]:
    return _decode_frames(body)


def _end_of_head(body: bytes) -> int:
    size: int = _HEAD.unpack_from(body)[1]
    return _HEAD.size + size


def _frames(text: bytes) -> list[bytes]:
    return [_frame(text[at : at + _FRAME_BYTES]) for at in range(0, len(text), _FRAME_BYTES)]


def _frame(text: bytes) -> bytes:
    """Decoding makes a part of an image as small as compression would, and is much faster."""
    with suppress(ValueError):
        decoded = pybase64.b64decode(text, validate=True)
        is_varied = len(set(text[::_SAMPLE_STRIDE])) >= _LEAST_LETTERS
        if is_varied and pybase64.b64encode(decoded) == text:
            return _DECODED_MARK + decoded
    return compress(text)


def _text_of_frame(frame: bytes) -> bytes:
    if frame.startswith(_DECODED_MARK):
        return pybase64.b64encode(memoryview(frame)[1:])
    return decompress(frame)


def _text_bytes(frame: bytes) -> int:
    if frame.startswith(_DECODED_MARK):
        return 4 * math.ceil((len(frame) - len(_DECODED_MARK)) / 3)
    return zstandard.frame_content_size(frame)


def unpack_head(body: bytes) -> JobRequest:
    """The request, which may lack its `input`, its `messages` and its steps' `tools`."""
    if body.startswith(_HEAD_MARK):
        return _decode_request(decompress(body[_HEAD.size : _end_of_head(body)]))
    request = _decode_request(expand(body))
    if (digest := format_1.digest_after(body)) is not None:
        return replace(request, overrides_digest=digest)
    return request


def unpack_request(body: bytes) -> JobRequest:
    head = unpack_head(body)
    if not body.startswith(_HEAD_MARK):
        return head
    frames = _decode_frames(memoryview(body)[_end_of_head(body) :])
    return with_input(head, _decode_input(b"".join(map(_text_of_frame, frames))))


def unpack_turns(frames: list[bytes], earlier: Input | None) -> Input:
    """Takes those of whole turns, which follow `earlier` or else are the first."""
    text = b"".join(map(_text_of_frame, frames))
    if earlier is None:
        first = _decode_input(text + _CLOSING)
        return replace(first, messages=first.messages and MeasuredMessages(first.messages))
    later = _decode_messages(b"[" + text.removeprefix(b",") + b"]")
    return replace(earlier, messages=MeasuredMessages.of(earlier.messages).followed_by(later))


def with_input(head: JobRequest, rest: Input) -> JobRequest:
    steps = [
        step if tools is None else replace(step, tools=tools)
        for step, tools in zip(head.steps, rest.tools_by_step, strict=True)
    ]
    return replace(head, input=rest.input, messages=rest.messages, steps=tuple(steps))


def pack_steps(steps: tuple[StepRequest, ...], settings_version: int = 0) -> bytes:
    # Keys keep their order, since a model fills in a schema's properties in that order.
    return compress(_to_json(steps)) + _VERSION_MARK + settings_version.to_bytes(_VERSION_BYTES)


def settings_version_of(packed_steps: bytes) -> int:
    """The oldest under which they may run. Any will do for those from 0.6.0 or before."""
    if packed_steps.endswith(_VERSION_MARK, 0, -_VERSION_BYTES):
        return int.from_bytes(packed_steps[-_VERSION_BYTES:])
    return 0


def same_steps(first: bytes, second: bytes) -> bool:
    """Whether one append repeats another. As for a submit, the order of keys does not matter."""
    if (first := expand(first)) == (second := expand(second)):
        return True
    # The JSON is compared, because to Python's == the values true and 1 are the same.
    return len(first) == len(second) and _sorted(first) == _sorted(second)


def _sorted(encoded: bytes) -> bytes:
    return msgspec.json.encode(_from_json(encoded), order="sorted")


def unpack_steps(body: bytes) -> tuple[StepRequest, ...]:
    return msgspec.json.decode(expand(body), type=tuple[StepRequest, ...])


def pack_tool_results(results: Sequence[ToolResult]) -> bytes:
    return compress(_to_json(results))


def unpack_tool_results(body: bytes) -> list[ToolResult]:
    return msgspec.json.decode(expand(body), type=list[ToolResult])


def pack_result(result: StepResult) -> bytes:
    """Fields go by position, so a new one must come last in its class and have a default."""
    if result.finish_reason == SKIPPED:
        # Its output is an earlier step's, and `JobState` takes it from there.
        result = replace(result, output="")
    fields = list(astuple(result))
    fields[_ROUTING] = decisions = [list(astuple(decision)) for decision in result.routing]
    for decision in decisions:
        decision[_OPTIONS] = list(map(astuple, decision[_OPTIONS]))
    return compress(_to_json(fields))


def unpack_result(body: bytes) -> StepResult:
    encoded = expand(body)
    if not encoded.startswith(b"["):
        return format_1.decode_result(encoded)
    fields: list[Any] = _from_json(encoded)
    for decision in fields[_ROUTING]:
        decision[_OPTIONS] = tuple(starmap(Option, decision[_OPTIONS]))
    fields[_ROUTING] = tuple(starmap(Decision, fields[_ROUTING]))
    result = StepResult(*fields)
    if result.tool_calls is None:
        return result
    return replace(result, tool_calls=msgspec.convert(result.tool_calls, tuple[ToolCall, ...]))


def counts_of(body: bytes) -> tuple[str, int]:
    """A packed result's model and tokens, without the cost of unpacking the rest."""
    encoded = expand(body)
    result = _decode_start(encoded) if encoded.startswith(b"[") else format_1.decode_result(encoded)
    return result.model, result.output_tokens


def pack_history(history: list[Entry]) -> bytes:
    """With each body left as it is, which any replica can afford."""
    return _to_msgpack(history)


def repack_history(history: list[Entry]) -> bytes | None:
    """As one compressed text, without what only running the job needed. None if it cannot be.

    Pass the result to `with_times`.
    """
    entries, room = [], _MOST_REPACKED_BYTES
    try:
        for entry in history:
            record = entry.record
            if record is not None and (body := getattr(record, "body", None)):
                room -= expanded_bytes(body)
                if room < 0 or (isinstance(record, Accepted) and _is_more_than_a_frame(body)):
                    return None
                if isinstance(record, StepDone):
                    record = StepDone(
                        b"", record.step, record.last, expand(body), "", 0, record.finished
                    )
                else:
                    record = replace(record, body=expand(body))
            is_timed = isinstance(record, Addition)
            entries.append(Entry(0, entry.time_s if is_timed else 0.0, record))
    except zstandard.ZstdError:
        # The job is being failed for this very record, and that must still work.
        return None
    return compress_harder(_to_msgpack(entries))


def _is_more_than_a_frame(request: bytes) -> bool:
    return request.startswith(_HEAD_MARK) or format_1.digest_after(request) is not None


def with_times(repacked: bytes, accepted_s: float, ended_s: float) -> bytes:
    return _TIMES.pack(_TIMES_MARK, accepted_s, ended_s) + repacked


def unpack_history(packed: bytes) -> list[Entry]:
    if not packed.startswith(_TIMES_MARK):
        return _decode_history(expand(packed))
    _, accepted_s, ended_s = _TIMES.unpack_from(packed)
    history = _decode_history(decompress(packed[_TIMES.size :]))
    history[0] = Entry(0, accepted_s, history[0].record)
    history[-1] = Entry(0, ended_s, history[-1].record)
    return history
