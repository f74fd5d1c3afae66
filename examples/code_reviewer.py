"""Repair a Python file until its tests pass and a reviewer agrees, in at most three rounds.

    python code_reviewer.py CODE.py TESTS.py

It runs what a model wrote, so use it in a sandbox.
"""

import re
import subprocess
import sys
from pathlib import Path

from keelhaul.client import Client, JobFailed, SkipIf, Step

ROUNDS = 3
AS_CODE = "Reply with the whole corrected code and nothing else."


def run_tests(answer: str, tests: str) -> str:
    fenced = re.search(r"```\w*\n(.*?)```", answer, re.DOTALL)
    program = f"{fenced[1] if fenced else answer}\n{tests}"
    try:
        run = subprocess.run(
            [sys.executable, "-I", "-"], input=program, capture_output=True, text=True, timeout=10
        )
    except subprocess.TimeoutExpired:
        return "FAIL: the tests did not end."
    return f"FAIL: {run.stderr[-500:]}" if run.returncode else "The tests pass."


def round_of_review(n: int, test_results: str) -> list[Step]:
    code, tests, check = f"code{n}", f"tests{n}", f"check{n}"
    review = f"{{{{{code}}}}}\n\nReply PASS if this code is right, or else list its mistakes."
    revise = f"{{{{{code}}}}}\n\nProblems:\n{{{{{check}}}}}\n\n{AS_CODE}"
    # Failing tests are review enough, and a review that passes needs no revision.
    failed, passed = SkipIf(tests, tests, "FAIL"), SkipIf(check, code, "PASS")
    return [
        Step(name=tests, kind="test", output=test_results),
        Step(name=check, kind="check", prompt=review, skip_if=failed, max_tokens=400),
        Step(name=f"code{n + 1}", kind="revise", prompt=revise, skip_if=passed, max_tokens=1000),
    ]


code, tests = (Path(path).read_text() for path in sys.argv[1:])
with Client() as client:
    solve = Step(f"Find the bug. {AS_CODE}", name="code1", kind="solve", max_tokens=1000)
    job = client.run(f"{code}\n\nIt must pass:\n{tests}", [solve], workflow="repair", open=True)
    for n in range(1, ROUNDS + 1):
        results = run_tests(job.steps[-1].output, tests)
        job = client.wait(client.append(job, round_of_review(n, results)).id)
        if job.status == "failed":
            raise JobFailed(job)
        print(f"{job.id}, round {n}: revision {job.steps[-1].status}", file=sys.stderr)
        if job.steps[-1].status == "skipped":
            break
    print(answer := client.append(job, close=True).output)
sys.exit(run_tests(answer, tests).startswith("FAIL") and "The tests still fail.")
