"""What checking outputs against schemas may cost."""

from typing import Literal

# With "schemas" the text is no output, but a list of strict schemas, each of which must be
# checkable. "own schemas" are such a list from the operator's file.
Rigour = Literal["usual", "strict", "schemas", "own schemas"]


# A check gets several times the CPU that an ordinary schema needs for an output of that length,
# which is far less time than a model takes to write it. The schema's own length buys only the
# time to read it.
CHECK_S = 0.25
CHECK_S_PER_CHAR = 20e-6
CHECK_S_PER_SCHEMA_CHAR = 1e-6
CHECK_BYTES = 512 << 20
# No tenant waits behind an operator's check, and a few short patterns can take a second to compile.
OWN_CHECK_S = 60.0

# What is said of an output whose check reached no verdict.
TOO_SLOW = "took too long to check against the schema"
TOO_LARGE = "took too much memory to check against the schema"
TOO_DEEP = "is nested too deeply to check against the schema"
CHECKER_FAILED = "could not be checked, since the checker failed"
UNREADABLE = "cannot be checked in full: the strict schema has a malformed keyword or reference"
UNCHECKED = (UNREADABLE, TOO_SLOW, TOO_LARGE, TOO_DEEP, CHECKER_FAILED)

# A tenant's waiting checks go to a process together, so that they do not wait for a turn of the
# event loop each. Its turn ends with the check that passes this much CPU.
BATCH_S = 0.05
BATCH_CHARS = 256 << 10

# Each works for one tenant at a time, and no tenant has two.
MOST_PROCESSES = 8
# Checks that may take longer than this leave some of them to the others.
LONG_CHECK_S, MOST_LONG_CHECKS = 1.0, 6
# Any other gets this much CPU on trial. If that is too little, it starts again as a long one.
TRIAL_S = 0.05
IDLE_S = 30.0


def allowed_s(text: str, schema: str, rigour: Rigour) -> float:
    least_s = OWN_CHECK_S if rigour == "own schemas" else CHECK_S
    return least_s + CHECK_S_PER_CHAR * len(text) + CHECK_S_PER_SCHEMA_CHAR * len(schema)
