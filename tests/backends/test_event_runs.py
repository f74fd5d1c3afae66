"""The module in C changes no answer, however a stream is damaged or cut into reads."""

import importlib.util
import json
import os
import random
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path
from unittest import mock

import pytest

from keelhaul.backends import runs
from keelhaul.backends.answer import Answer
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task

pytestmark = pytest.mark.skipif(not runs.IS_NATIVE, reason="It was installed with no compiler.")

INPUTS = Task("job_1", JobRequest("Question", (StepRequest("Go."),)), 0.0).inputs
TEXTS = [" the", "a", "b", '"', "\\", '","', "\n\n", "é", "한", "😀", "data: ", ""]
DAMAGE = [
    b'"',
    b"\\",
    b"\\u",
    b"\\u00",
    b"\\ud83d",
    b"\xc3",
    b"\xa9",
    b"\0",
    b"\n",
    b"\r",
    b"7",
    b"",
]


def event(delta, choice, escapes=False, **fields):
    chunk = {"model": "m", **fields, "choices": [{"delta": delta, **choice}]}
    return b"data: %b\n\n" % json.dumps(chunk, ensure_ascii=escapes).encode()


def random_reads(rng):
    choice = rng.choice([{}, {}, {"matched_stop": None}, {"finish_reason": "stop"}])
    thoughts, escapes = rng.choice([0, 0, 8]), rng.random() < 0.5
    deltas = [{"reasoning" if n < thoughts else "content": rng.choice(TEXTS)} for n in range(24)]
    data = b"".join(event(d, choice, escapes, created=1000 + n // 5) for n, d in enumerate(deltas))
    data += event({}, {"finish_reason": "stop"}) + b"data: [DONE]\n\n"
    for _ in range(rng.choice([0, 0, 1, 3])):
        at = rng.randrange(len(data))
        data = data[:at] + rng.choice(DAMAGE) + data[at + rng.randrange(2) :]
    if rng.random() < 0.3:
        for text in b'"a"', b'"b"':
            data = data.replace(text, b'"%b"' % rng.choice(DAMAGE))
    cuts = sorted(rng.sample(range(len(data)), 8))
    return [data[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True)]


def read(reads, *, is_native):
    with mock.patch.object(runs, "IS_NATIVE", is_native):
        answer = Answer(Prompt("job_1", INPUTS, 22), Model("m", ()))
    buffer, seen = bytearray(), []
    try:
        for data in reads:
            buffer += data
            answer.read(buffer)
            seen.append((answer.chars, answer.chunk_count, answer.empty_chunks, answer.has_ended))
        answer.read_last(buffer)
        return seen, answer.completion()
    except AttemptError as error:
        return seen, str(error)


def fuzz(join, rounds):
    rng, counts = random.Random(1), []

    def counting(*arguments):
        counts.append((result := join(*arguments))[1])
        return result

    with (
        mock.patch.object(runs, "join", counting),
        mock.patch("keelhaul.backends.answer.ENVELOPE_FROM_EVENTS", 0),
    ):
        for _ in range(rounds):
            reads = random_reads(rng)
            assert read(reads, is_native=True) == read(reads, is_native=False), reads
            for _ in range(20):
                before, text, after = (b"".join(rng.choices(DAMAGE, k=k)) for k in (1, 4, 2))
                data = ((before + text + after) * 3)[: rng.randrange(40)]
                assert join(bytearray(data), before, after)[0] <= len(data)
    assert sum(counts) > 4 * rounds


def test_runs_are_read_as_their_events_would_be():
    fuzz(runs.join, 1000)


def test_it_stays_within_its_memory(tmp_path):
    if not shutil.which("gcc"):
        pytest.skip("It needs gcc.")
    sanitizer = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    if not os.path.isabs(sanitizer):
        pytest.skip("It needs AddressSanitizer.")
    source, module = Path(runs.__file__).with_name("_runs.c"), tmp_path / "_runs.so"
    options = ["-fsanitize=address,undefined", "-fno-sanitize-recover=all", "-shared", "-fPIC"]
    headers = sysconfig.get_path("include")
    subprocess.run(["gcc", *options, "-I", headers, source, "-o", module], check=True)
    env = {"LD_PRELOAD": sanitizer, "PYTHONMALLOC": "malloc", "ASAN_OPTIONS": "detect_leaks=0"}
    subprocess.run([sys.executable, __file__, module, "300"], env=os.environ | env, check=True)


if __name__ == "__main__":
    spec = importlib.util.spec_from_file_location("_runs", sys.argv[1])
    fuzz(importlib.util.module_from_spec(spec).join, int(sys.argv[2]))
