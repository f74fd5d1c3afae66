"""The program that checks outputs against schemas, under limits that the kernel enforces.

It reads a batch as one line of JSON, and answers each check with a line: a cause, null for a
valid output, or false if it outlasted its trial. An empty line ends the batch. A check that runs
out of time ends the process.
"""

import json
import os
import resource
import select
import signal
import sys
import threading
import time
from itertools import starmap
from types import FrameType
from typing import Literal, NamedTuple

from keelhaul.backends import schema_limits as limits
from keelhaul.backends import schemas

# Each level of a value takes about ten frames, and the usual 8 MiB of stack holds this many.
_MOST_FRAMES = 8_000


class _Check(NamedTuple):
    text: str
    schema: str
    rigour: limits.Rigour = "usual"
    is_on_trial: bool = False


class _TrialOver(BaseException):
    """No `Exception`, which a validator might catch and take for a verdict."""


def main() -> None:
    # A signal to the node's whole group must not fail the checks of the steps that it finishes.
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    signal.signal(signal.SIGVTALRM, _end_trial)
    threading.Thread(target=_end_when_input_closes, daemon=True).start()
    _, most = resource.getrlimit(resource.RLIMIT_DATA)
    if most == resource.RLIM_INFINITY or most > limits.CHECK_BYTES:
        resource.setrlimit(resource.RLIMIT_DATA, (limits.CHECK_BYTES, most))
    sys.setrecursionlimit(_MOST_FRAMES)
    sys.set_int_max_str_digits(0)
    for line in sys.stdin.buffer:
        ends_at = time.process_time() + limits.BATCH_S
        for text, schema, rigour, is_on_trial in starmap(_Check, json.loads(line)):
            signal.setitimer(signal.ITIMER_PROF, limits.allowed_s(text, schema, rigour))
            cause = (_cause_on_trial if is_on_trial else _cause)(text, schema, rigour)
            signal.setitimer(signal.ITIMER_PROF, 0)
            print(json.dumps(cause), flush=True)
            if cause is False or time.process_time() > ends_at:
                break
        print(flush=True)


def _end_when_input_closes() -> None:
    """The node has then ended, and a check may have many seconds to go."""
    hang_up = select.poll()
    hang_up.register(sys.stdin, select.POLLHUP)
    hang_up.poll()
    os._exit(0)


def _end_trial(number: int, frame: FrameType | None) -> None:
    raise _TrialOver


def _cause_on_trial(text: str, schema: str, rigour: limits.Rigour) -> str | Literal[False] | None:
    try:
        signal.setitimer(signal.ITIMER_VIRTUAL, limits.TRIAL_S)
        cause = _cause(text, schema, rigour)
        left_s, _ = signal.setitimer(signal.ITIMER_VIRTUAL, 0)
    except _TrialOver:
        return False
    # Native code that calls back may have swallowed the interruption, and so gone wrong.
    return cause if left_s else False


def _cause(text: str, schema: str, rigour: limits.Rigour) -> str | None:
    try:
        try:
            value = schemas.parse(text)
        except ValueError:
            return "is not JSON"
        if rigour in ("schemas", "own schemas"):
            return None if all(map(schemas.is_checkable, value)) else limits.UNREADABLE
        breach = schemas.first_breach(value, schemas.parse(schema), is_strict=rigour == "strict")
    except schemas.UncheckableError:
        return limits.UNREADABLE
    except RecursionError:
        return limits.TOO_DEEP
    except MemoryError:
        return limits.TOO_LARGE
    return breach and f"breaks the schema's {breach[:150]}"


if __name__ == "__main__":
    main()
