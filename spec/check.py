"""Search every state of the models with Spin, then show that each safeguard is needed.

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
from pathlib import Path

from cases import CASES


def run(folder, *command):
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True).stdout


def search(case, trace=False):
    """Returns whether the case came out as it must, and a line that says how."""
    defines = [f"-D{switch}" for switch in case.switches.split()]
    with tempfile.TemporaryDirectory() as folder:
        shutil.copy(Path(__file__).with_name(case.model), folder)
        run(folder, "spin", *defines, "-a", case.model)
        # Compiling is most of a quick case.
        run(
            folder,
            "cc",
            "-O2" if case.large else "-Og",
            "-w",
            "-DSAFETY",
            "-DNOREDUCE",
            *["-DHC4"] * case.hashed,
            "-o",
            "pan",
            "pan.c",
        )
        output = run(folder, "./pan", "-w27" if case.large else "-w22", f"-m{case.depth}")
        violation = re.search(r"assertion violated (.*) \(at depth", output)
        if violation and trace:
            print(run(folder, "spin", *defines, "-t", "-p", "-g", case.model))
    states = int(float(re.search(r"(\S+) states, stored", output)[1]))
    if violation:
        as_it_must = case.breaks is not None and case.breaks in violation[1]
        return as_it_must, f"counterexample to {violation[1]}"
    if "errors: 0" not in output or re.search("not completed|too small|out of memory", output):
        return False, f"the search did not finish:\n{output}"
    return case.breaks is None, f"holds in all {states:,} states{', by hash' * case.hashed}"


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
