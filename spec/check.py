"""Search every state of the replication model with Spin, then show that each safeguard is needed.

    python spec/check.py            # the quick cases
    python spec/check.py --full     # also the large ones
    python spec/check.py --trace "no crash vector"

Needs `spin` and a C compiler (Debian: apt-get install spin gcc).
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MODEL = Path(__file__).with_name("replication.pml")
LEAN = "UNSYNCED=0 READS=0"
THREE_CRASHES = f"N=4 TERMS=1 CRASHES=3 ELECTED=1 OLD_DISKS=0 {LEAN}"
STOP = f"N=3 TERMS=1 ENTRIES=2 ELECTED=2 STOPS=1 {LEAN}"


def change(before, after, *, terms=1, entries=3, crashes=1, extra=LEAN):
    """The switches for a change of voters, each set given as digits. Node 0 leads at first."""
    size = 1 + int(max(before + after))
    old, new = (sum(1 << int(node) for node in voters) for voters in (before, after))
    bounds = f"TERMS={terms} ENTRIES={entries} CRASHES={crashes}"
    return f"N={size} FROM={old} TO={new} ELECTED=2 {bounds} {extra}"


@dataclass(frozen=True)
class Case:
    name: str
    switches: str
    breaks: str | None = None  # part of the assertion that must fail; None if all must hold
    large: bool = False


LOST = "committed_entry_is_in_every_later_log"
THIN = "committed_entry_is_on_a_quorum"
STALE = "read_is_stale"
TWO_LEADERS = "newest["
HARM = "ONLY_VISIBLE_HARM"

CASES = [
    Case("2 nodes", "N=2 TERMS=2 ENTRIES=2 CRASHES=2"),
    Case("3 nodes", "N=3 TERMS=2 CRASHES=1"),
    Case("3 nodes, 2 crashes", f"N=3 TERMS=2 CRASHES=2 {LEAN}"),
    Case("4 nodes", f"N=4 TERMS=2 CRASHES=1 {LEAN}"),
    Case("4 nodes, 2 crashes", f"N=4 TERMS=1 CRASHES=2 {LEAN}"),
    Case("5 nodes", f"N=5 TERMS=1 CRASHES=1 {LEAN}"),
    Case("3 nodes, 2 crashes, reads", "N=3 TERMS=2 CRASHES=2", large=True),
    Case("3 nodes, 3 terms", f"N=3 TERMS=3 CRASHES=1 {LEAN}", large=True),
    Case("3 nodes, 2 entries", "N=3 TERMS=2 ENTRIES=2 CRASHES=1 UNSYNCED=0", large=True),
    Case("4 nodes, reads", "N=4 TERMS=2 CRASHES=1 UNSYNCED=0", large=True),
    Case("4 nodes, 3 crashes", THREE_CRASHES, large=True),
    Case("5 nodes, 2 terms", f"N=5 TERMS=2 CRASHES=1 {LEAN}", large=True),
    Case("planned stop", f"{STOP} CRASHES=2"),
    Case("planned stop, 3 crashes", f"{STOP} CRASHES=3", large=True),
    Case("planned stop, 2 terms", f"N=3 TERMS=2 ELECTED=1 STOPS=1 CRASHES=2 {LEAN}", large=True),
    Case("1 to 3", change("0", "012", terms=2)),
    Case("3 to 1", change("012", "2", terms=2), large=True),
    Case("2 to 2 others", change("01", "12", crashes=2)),
    Case("2 to 2 others, reads", change("01", "12", terms=2, crashes=0, extra="UNSYNCED=0")),
    Case("2 to 3, 2 terms", change("01", "012", terms=2), large=True),
    Case("3 to 3, one replaced", change("012", "123")),
    Case("3 to 3, one replaced, 2 terms", change("012", "123", terms=2), large=True),
    Case("3 to 3, two replaced", change("012", "234"), large=True),
    Case("4 to 5", change("0123", "01234"), large=True),
    Case("5 to 3", change("01234", "234"), large=True),
    Case("planned stop in a change", f"STOPS=1 {change('012', '123', crashes=2)}", large=True),
    Case("no recovery", f"NO_RECOVERY N=3 {HARM} {LEAN}", LOST),
    Case("one report fewer", f"FEWER_REPORTS N=3 {HARM} {LEAN}", LOST),
    Case("empty disks report", f"TRUST_EMPTY_DISKS N=4 TERMS=1 CRASHES=2 {LEAN}", THIN),
    Case("recovery forgets the term", f"FORGET_TERM N=3 {LEAN}", TWO_LEADERS),
    Case("no crash vector", f"NO_CRASH_VECTOR N=4 TERMS=1 {LEAN}", THIN),
    Case("no second round", f"NO_SECOND_ROUND {THREE_CRASHES}", THIN, large=True),
    Case("ack before fsync", "ACK_BEFORE_FSYNC N=3 READS=0", THIN),
    Case("votes ignore positions", f"NO_POSITION_CHECK N=3 CRASHES=0 {LEAN}", LOST),
    Case("no fencing", f"NO_FENCING N=3 CRASHES=0 {LEAN}", LOST),
    Case("no read round", "NO_READ_ROUND N=3 CRASHES=0", STALE),
    Case("read before the no-op", "READ_BEFORE_NO_OP N=3 CRASHES=0", STALE),
    Case("no witnesses", f"NO_WITNESSES {STOP} CRASHES=2", THIN),
    Case("any one witness", f"ANY_WITNESS VICTIMS=4 {STOP} CRASHES=3", THIN, large=True),
    Case("a witness tells every start", f"WITNESS_TELLS_EVERY_START {STOP} CRASHES=2", THIN),
    Case("witnesses on disk", f"WITNESS_ON_DISK VICTIMS=6 {STOP} CRASHES=3", THIN, large=True),
    Case(
        "one server at a time",
        f"NO_JOINT_STAGE VICTIMS=2 {change('0123', '01234', entries=2)}",
        THIN,
        large=True,
    ),
    Case("a learner hears only half", f"HALF_FOR_LEARNERS {change('01', '12', crashes=2)}", THIN),
    Case(
        "incarnations ignore membership",
        f"NO_ERAS VICTIMS=8 OLD_DISKS=0 {change('0', '0123', crashes=2)}",
        THIN,
        large=True,
    ),
    Case("recovery by its own membership", f"OWN_MEMBERSHIP {change('01', '12')}", THIN),
    Case(
        "a change before the last commits",
        f"CHANGE_BEFORE_COMMIT {change('012', '2', terms=2, crashes=0)}",
        LOST,
    ),
    Case(
        "a witness outlives a change",
        f"WITNESS_OUTLIVES_CHANGE STOPS=1 VICTIMS=4 {change('012', '23', crashes=2)}",
        THIN,
        large=True,
    ),
    Case("limit: old and lost disks", f"OLD_DISK_OVERLAPS N=4 TERMS=1 CRASHES=2 {LEAN}", THIN),
]


def run(folder, *command):
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True).stdout


def search(case, trace=False):
    """Returns whether the case came out as it must, and a line that says how."""
    defines = [f"-D{switch}" for switch in case.switches.split()]
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(MODEL, folder)
        run(folder, "spin", *defines, "-a", MODEL.name)
        run(folder, "cc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
        output = run(folder, "./pan", "-w27" if case.large else "-w22")
        violation = re.search(r"assertion violated (.*) \(at depth", output)
        if violation and trace:
            print(run(folder, "spin", *defines, "-t", "-p", "-g", MODEL.name))
    states = int(float(re.search(r"(\S+) states, stored", output)[1]))
    if violation:
        as_it_must = case.breaks is not None and case.breaks in violation[1]
        return as_it_must, f"counterexample to {violation[1]}"
    if "errors: 0" not in output or re.search("not completed|too small|out of memory", output):
        return False, f"the search did not finish:\n{output}"
    return case.breaks is None, f"holds in all {states:,} states"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--full", action="store_true", help="also search the large cases")
    parser.add_argument("--jobs", type=int, default=min(4, os.cpu_count()))
    parser.add_argument(
        "--trace",
        metavar="CASE",
        choices=[case.name for case in CASES],
        help="run one case and print its counterexample",
    )
    options = parser.parse_args()
    if not (shutil.which("spin") and shutil.which("cc")):
        sys.exit("This needs spin and a C compiler. On Debian: apt-get install spin gcc")
    if options.trace:
        cases = [case for case in CASES if case.name == options.trace]
    else:
        cases = [case for case in CASES if options.full or not case.large]
    failed = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(lambda case: search(case, bool(options.trace)), cases)
        for case, (as_it_must, outcome) in zip(cases, results, strict=True):
            failed += not as_it_must
            print(f"{'ok  ' if as_it_must else 'FAIL'} {case.name:34} {outcome}", flush=True)
    print(f"{len(cases) - failed} passed, {failed} failed")
    sys.exit(failed > 0)


if __name__ == "__main__":
    main()
