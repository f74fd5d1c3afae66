"""The program that checks outputs against schemas, under limits that the kernel enforces.

It reads a batch as one line of JSON, and answers each check with a line: a cause, or null for a
valid output. An empty line ends the batch. The library cannot be interrupted, so a check that
outlasts its trial or its time ends the process, as does one that runs out of memory or of stack.
"""

import contextlib
import fcntl
import json
import os
import resource
import select
import signal
import sys
import time
from collections.abc import Iterable, Iterator
from itertools import starmap
from typing import NamedTuple

from keelhaul.backends import schema_limits as limits
from keelhaul.backends import schemas


class _Check(NamedTuple):
    text: str
    schema: str
    rigour: limits.Rigour = "usual"
    is_on_trial: bool = False


def main() -> None:
    # A signal to the node's whole group must not fail the checks of the steps that it finishes.
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    # A core file would hold tenants' text.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGIO, signal.SIG_DFL)
    _, most = resource.getrlimit(resource.RLIMIT_DATA)
    if most == resource.RLIM_INFINITY or most > limits.CHECK_BYTES:
        resource.setrlimit(resource.RLIMIT_DATA, (limits.CHECK_BYTES, most))
    sys.set_int_max_str_digits(0)
    # The library sets itself up at its first use, which must not count against a check.
    schemas.first_breach("", '{"pattern": "a"}')
    for line in sys.stdin.buffer:
        with _ending_if_input_closes():
            _answer(starmap(_Check, json.loads(line)))
        print(flush=True)


def _answer(checks: Iterable[_Check]) -> None:
    ends_at = time.process_time() + limits.BATCH_S
    for text, schema, rigour, is_on_trial in checks:
        signal.setitimer(signal.ITIMER_PROF, limits.allowed_s(text, schema, rigour))
        signal.setitimer(signal.ITIMER_VIRTUAL, limits.TRIAL_S * is_on_trial)
        cause = _cause(text, schema, rigour)
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.setitimer(signal.ITIMER_PROF, 0)
        print(json.dumps(cause), flush=True)
        if time.process_time() > ends_at:
            return


@contextlib.contextmanager
def _ending_if_input_closes() -> Iterator[None]:
    """The node has then ended, and a check may have many seconds to go.

    It sends nothing during a batch, so SIGIO can have no other cause.
    """
    fcntl.fcntl(sys.stdin, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(sys.stdin, fcntl.F_SETFL, os.O_ASYNC)
    if select.select([sys.stdin], [], [], 0)[0]:
        sys.exit()
    yield
    fcntl.fcntl(sys.stdin, fcntl.F_SETFL, 0)


def _cause(text: str, schema: str, rigour: limits.Rigour) -> str | None:
    try:
        try:
            value = schemas.parse(text)
        except ValueError:
            return "is not JSON"
        if rigour in ("schemas", "own schemas"):
            return None if all(map(schemas.is_checkable, value)) else limits.UNREADABLE
        breach = schemas.first_breach(value, schema, is_strict=rigour == "strict")
    except schemas.UncheckableError:
        return limits.UNREADABLE
    except UnicodeEncodeError:
        return "has a lone surrogate"
    except RecursionError:
        return limits.TOO_DEEP
    except MemoryError:
        return limits.TOO_LARGE
    return breach and f"breaks the schema's {breach[:150]}"


if __name__ == "__main__":
    main()
