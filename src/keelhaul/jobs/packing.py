"""How a job's text is laid out in bytes, in the log and in the archive.

A record's body is compressed once, by its author, and stays so on the wire, in memory and on disk.
But a job's steps have much in common. So when it ends, all of it is compressed again as one text,
which is about a third smaller, and every replica archives that.
"""

import struct
from itertools import starmap
from typing import Any

import msgspec
import zstandard
from msgspec.structs import astuple, replace

from keelhaul.jobs import format_1
from keelhaul.jobs.compression import compress, compress_harder, decompress
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.records import Accepted, Appended, Entry, StepDone
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import SKIPPED, Decision, Option, StepResult

# Larger jobs compress well enough record by record, and would hold up a process for over 0.5 ms.
_MOST_REPACKED_BYTES = 64 << 10
# These precede a repacked job: a mark, and when it was accepted and ended. Only its leader knows.
_TIMES, _TIMES_MARK = struct.Struct("<cdd"), b"t"

# JSON, because metadata may hold numbers that MessagePack cannot, and because the routing records'
# rounded numbers take half as much room in decimal.
_to_json = msgspec.json.Encoder().encode
_from_json = msgspec.json.Decoder().decode
_decode_request = msgspec.json.Decoder(JobRequest).decode
_encode_history = msgspec.msgpack.Encoder().encode
_decode_history = msgspec.msgpack.Decoder(list[Entry]).decode
_ROUTING = StepResult.__struct_fields__.index("routing")
_OPTIONS = Decision.__struct_fields__.index("options")


class _ResultStart(msgspec.Struct, array_like=True, gc=False):
    output: msgspec.Raw
    model: str
    quality_score: float | None
    output_tokens: int


_decode_start = msgspec.json.Decoder(_ResultStart).decode


def expand(body: bytes) -> bytes:
    """The bodies in a history that was compressed as a whole are not compressed themselves."""
    return decompress(body) if body.startswith(zstandard.FRAME_HEADER) else body


def expanded_bytes(body: bytes) -> int:
    is_compressed = body.startswith(zstandard.FRAME_HEADER)
    return zstandard.frame_content_size(body) if is_compressed else len(body)


def pack_request(request: JobRequest) -> bytes:
    if request.body_digest is not None:
        request = replace(request, overrides_digest=None)
    return compress(_to_json(request))


def unpack_request(body: bytes) -> JobRequest:
    request = _decode_request(expand(body))
    if (digest := format_1.digest_after(body)) is not None:
        return replace(request, overrides_digest=digest)
    return request


def pack_steps(steps: tuple[StepRequest, ...]) -> bytes:
    # Keys keep their order, since a model fills in a schema's properties in that order.
    return compress(_to_json(steps))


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


def model_and_tokens(body: bytes) -> tuple[str, int]:
    """Those of a packed result, without the cost of unpacking the rest."""
    encoded = expand(body)
    result = _decode_start(encoded) if encoded.startswith(b"[") else format_1.decode_result(encoded)
    return result.model, result.output_tokens


def pack_history(history: list[Entry]) -> bytes:
    """With each body left as it is, which any replica can afford."""
    return _encode_history(history)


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
                if room < 0 or (isinstance(record, Accepted) and format_1.digest_after(body)):
                    return None
                if isinstance(record, StepDone):
                    record = StepDone(
                        b"", record.step, record.last, expand(body), "", 0, record.finished
                    )
                else:
                    record = replace(record, body=expand(body))
            is_timed = isinstance(record, Appended)
            entries.append(Entry(0, entry.time_s if is_timed else 0.0, record))
    except zstandard.ZstdError:
        # The job is being failed for this very record, and that must still work.
        return None
    return compress_harder(_encode_history(entries))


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
