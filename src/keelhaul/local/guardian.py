"""Kills the process groups that a parent left behind, however the parent ended.

Runs as a script. Its input is a pipe from the parent, with "+GROUP" and "-GROUP" lines; the pipe
closes, or carries an empty line, when the parent ends. Unlike a parent-death signal, this is
portable and reaches whole groups, paused ones too.
"""

import contextlib
import itertools
import os
import signal
import sys


def main() -> None:
    groups: set[int] = set()
    for line in itertools.takewhile(str.strip, sys.stdin):
        (groups.add if line[0] == "+" else groups.discard)(int(line[1:]))
    for group in groups:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(group, signal.SIGKILL)


if __name__ == "__main__":
    main()
