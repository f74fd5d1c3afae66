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


@dataclass(frozen=True)
class Case:
    name: str
    switches: str
    breaks: str | None = None  # part of the assertion that must fail; None if all must hold
    large: bool = False


LOST = "committed_entry_is_in_every_later_log"
THIN = "copies>="
STALE = "read_is_stale"
TWO_OWNERS = "newest["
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
    Case("no recovery", f"NO_RECOVERY N=3 {HARM} {LEAN}", LOST),
    Case("one report fewer", f"FEWER_REPORTS N=3 {HARM} {LEAN}", LOST),
    Case("empty disks report", f"TRUST_EMPTY_DISKS N=4 TERMS=1 CRASHES=2 {LEAN}", THIN),
    Case("recovery forgets the term", f"FORGET_TERM N=3 {LEAN}", TWO_OWNERS),
    Case("no crash vector", f"NO_CRASH_VECTOR N=4 TERMS=1 {LEAN}", THIN),
    Case("no second round", f"NO_SECOND_ROUND {THREE_CRASHES}", THIN, large=True),
    Case("ack before fsync", "ACK_BEFORE_FSYNC N=3 READS=0", THIN),
    Case("votes ignore positions", f"NO_POSITION_CHECK N=3 CRASHES=0 {LEAN}", LOST),
    Case("no fencing", f"NO_FENCING N=3 CRASHES=0 {LEAN}", LOST),
    Case("no read round", "NO_READ_ROUND N=3 CRASHES=0", STALE),
    Case("read before the no-op", "READ_BEFORE_NO_OP N=3 CRASHES=0", STALE),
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
