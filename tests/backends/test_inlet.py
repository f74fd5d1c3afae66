"""The module in C changes no answer, however a stream is damaged, framed or cut into reads."""

import importlib.util
import json
import os
import random
import runpy
import shutil
import socket
import subprocess
import sys
import sysconfig
from pathlib import Path
from unittest import mock

import pytest
from support.scripted_server import DONE, END, HEAD, framed

from keelhaul.backends import connection, inlet
from keelhaul.backends.answer import Answer
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task

pytestmark = pytest.mark.skipif(not inlet.IS_NATIVE, reason="It was installed with no compiler.")

INPUTS = Task("job_1", JobRequest("Question", (StepRequest("Go."),)), 0.0).inputs
TEXTS = [" the", "a", "b", '"', "\\", '","', "\n\n", "é", "한", "😀", "data: ", "", '"id": "x"']
ESCAPES = [b"\\", b"\\u", b"\\u00", b"\\u00e9", b"\\ud83d", b"\\ude00", b"\\x", b"\\/", b"\\n"]
UTF_8 = [b"\xc3", b"\xa9", b"\xc0\x80", b"\xed\xa0\x80", b"\xf4\x90\x80\x80", b"\xf0\x9f", b"\xff"]
DAMAGE = [b'"', b"\0", b"\1", b"\2", b"\n", b"\r", b"\r\n", b"7", b"f", b";", b"", *ESCAPES, *UTF_8]


def event(delta, choice, escapes=False, **fields):
    chunk = {"model": "m", **fields, "choices": [{"delta": delta, **choice}]}
    return b"data: %b\n\n" % json.dumps(chunk, ensure_ascii=escapes).encode()


def damaged(rng, data):
    at = rng.randrange(len(data))
    return data[:at] + rng.choice(DAMAGE) + data[at + rng.randrange(2) :]


def regrouped(rng, pieces):
    """The same bytes, with some of the pieces joined and some cut."""
    result = [pieces[0]]
    for piece in pieces[1:]:
        draw, at = rng.random(), rng.randrange(len(piece) + 1)
        if draw < 0.2:
            result[-1] += piece
        else:
            result += [piece[:at], piece[at:]] if draw < 0.25 else [piece]
    return list(filter(None, result))


def random_reads(rng):
    choice = rng.choice([{}, {}, {}, {"matched_stop": None}, {"finish_reason": "stop"}])
    thoughts, escapes = rng.choice([0, 0, 8]), rng.random() < 0.5
    deltas = [{"reasoning" if n < thoughts else "content": rng.choice(TEXTS)} for n in range(24)]
    events = [
        event(delta, choice, escapes, id=f"c-{n**2}", created=1000 + n // 5)
        for n, delta in enumerate(deltas)
    ]
    events += [event({}, {"finish_reason": "stop"}), DONE]
    if rng.random() < 0.2:
        events.insert(rng.randrange(24), rng.choice([b": ping\n\n", *events[-2:]]))
    for at in rng.sample(range(26), rng.choice([0, 0, 1, 3])):
        events[at] = damaged(rng, events[at])
    for text in (b'"a"', b'"b"') * (rng.random() < 0.3):
        odd = b'"%b"' % b"".join(rng.choices(DAMAGE, k=2))
        events = [each.replace(text, odd) for each in events]
    chunks = [*map(framed, regrouped(rng, events)), END]
    if rng.random() < 0.2:
        at = rng.randrange(len(chunks))
        chunks[at] = rng.choice(DAMAGE) + chunks[at] if at % 2 else damaged(rng, chunks[at])
    return regrouped(rng, [HEAD, *chunks])


class Reading:
    """A real connection and answer, with a look at their state after every third read."""

    is_patient = False

    def __init__(self, inlet_type):
        self.answer, self.seen = Answer(Prompt("job_1", INPUTS, 22), Model("m", ())), []
        self.server, ours = socket.socketpair()
        with (
            mock.patch.object(connection, "Inlet", inlet_type),
            mock.patch.object(connection, "_connecting_socket", lambda *_: ours),
        ):
            self.connection = connection.Connection(mock.Mock(), "", 0, None)
            self.connection.send(b"request", self)
        self.connection.read_lazily()
        self.joined_chars = 0

    def play(self, reads):
        for number, data in enumerate(reads):
            self.server.sendall(data)
            self.connection.receive(1.0)
            if number % 3 == 0 and self.connection.is_open:
                self.on_body()
            if not self.connection.is_open:
                break
        self.connection.close()
        self.server.close()
        return self.seen

    def on_body(self, read=Answer.read):
        answer, source = self.answer, self.connection
        self.joined_chars += source.inlet.chars
        try:
            read(answer, source.body, source.inlet)
            self.seen.append((answer.chars, answer.chunk_count, answer.empty_chunks, answer.done))
            if read is Answer.read_last:
                self.seen.append(answer.completion())
        except AttemptError as error:
            self.seen.append(str(error))
            source.close()

    def on_end(self, *, reusable, cause):
        self.seen.append((reusable, cause))
        self.on_body(Answer.read_last)
        self.connection.close()


def fuzz_streams(native, rounds):
    rng, joined_chars = random.Random(1), 0
    for _ in range(rounds):
        reads, reading = random_reads(rng), Reading(native)
        assert reading.play(reads) == Reading(inlet.PlainInlet).play(reads), reads
        joined_chars += reading.joined_chars
    assert joined_chars > 8 * rounds


def fuzz_bytes(native, rounds):
    """Each piece of data is an object of its own, so that a sanitizer sees a read past its end."""
    rng, runs = random.Random(2), 0
    for _ in range(rounds):
        before, text, after = (b"".join(rng.choices(DAMAGE, k=k)) for k in (1, 2, 1))
        whole = (before + text + b'"' + after) * 2
        data = framed(whole[: rng.randrange(1, 2 * len(whole))])
        skimmer = native(-1, bytearray())
        skimmer.is_skimming = True
        skimmer.expect(before, b'"' + after)
        data = data[: rng.randrange(1, 3 * len(data))]
        assert data.endswith(skimmer.feed(data, 1.0) or b"")
        chars, shown, more = skimmer.chars, skimmer.show(), skimmer.show()
        quoted, events = skimmer.take_run()
        assert (shown, more) == (quoted, b'""')
        assert len(json.loads(quoted.decode()).encode().decode()) == chars
        runs += events > 0
    assert runs > rounds / 100


def fuzz_relay(native, rounds):
    """A client gets whole chunks with just the text that is accounted for, however full it is."""
    rng, cut_writes, permit = random.Random(3), 0, object()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        for _ in range(rounds):
            (server, upstream), own = socket.socketpair(), socket.socket()
            own.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
            own.connect(listener.getsockname())
            with server, upstream, own, listener.accept()[0] as client:
                upstream.setblocking(False)
                relay, written = native(upstream.fileno(), bytearray()), ""
                relay.is_skimming = True
                relay.expect(b'<"', b'">')
                relay.borrow(
                    own.fileno(), b'["' + b"." * (pad := rng.choice([0, 3000])), b'"]', permit
                )
                while relay.relay(1.0, permit) is None:
                    text = rng.choice(TEXTS) * rng.choice([1, 1, 1, 90, 400])
                    data = framed(b"<%b>" % json.dumps(text, ensure_ascii=pad > 0).encode())
                    is_damaged = rng.random() < 0.02
                    server.sendall(data[: rng.randrange(len(data))] if is_damaged else data)
                    written += "" if is_damaged else text
                assert relay.relay(1.0, permit) == b""
                quoted, unsent = relay.give_back()
                own.shutdown(socket.SHUT_WR)
                client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
                lines = (b"".join(iter(lambda: client.recv(1 << 16), b"")) + unsent).split(b"\r\n")
            assert lines.pop() == b"" and [int(n, 16) for n in lines[::2]] == [
                *map(len, lines[1::2])
            ]
            sent = "".join(json.loads(line)[0][pad:] for line in lines[1::2])
            assert sent == json.loads(quoted) == written[: relay.shown_chars]
            cut_writes += bool(unsent)
    assert cut_writes


def test_a_client_gets_what_the_relay_accounts_for():
    fuzz_relay(inlet.Inlet, 100)


def test_streams_are_read_as_they_would_be_without_it():
    fuzz_streams(inlet.Inlet, 600)


def test_a_run_is_always_valid_text():
    fuzz_bytes(inlet.Inlet, 20_000)


def test_python_hears_of_a_fast_sender():
    skimmer, chunk = inlet.Inlet(-1, bytearray()), framed(b'<"%b">' % (b"x" * 1000))
    skimmer.is_skimming = True
    skimmer.expect(b'<"', b'">')
    while skimmer.feed(chunk, 1.0) is None:
        assert skimmer.chars <= inlet.HIGH_WATER_BYTES
    assert skimmer.chars > inlet.HIGH_WATER_BYTES


def test_a_module_from_an_older_source_is_refused_with_the_remedy(tmp_path):
    copy = Path(shutil.copy(inlet.__file__, tmp_path))
    source = Path(shutil.copy(Path(inlet.__file__).with_name("_inlet.c"), tmp_path))
    assert runpy.run_path(str(copy))["IS_NATIVE"]
    source.write_bytes(source.read_bytes() + b"// A later change.\n")
    with pytest.raises(ImportError, match="Run `make install`"):
        runpy.run_path(str(copy))


def test_it_stays_within_its_memory(tmp_path):
    if not shutil.which("gcc"):
        pytest.skip("It needs gcc.")
    sanitizer = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    if not os.path.isabs(sanitizer):
        pytest.skip("It needs AddressSanitizer.")
    source, module = Path(inlet.__file__).with_name("_inlet.c"), tmp_path / "_inlet.so"
    options = ["-fsanitize=address,undefined", "-fno-sanitize-recover=all", "-shared", "-fPIC"]
    headers = sysconfig.get_path("include")
    subprocess.run(["gcc", *options, "-I", headers, source, "-o", module], check=True)
    env = {"LD_PRELOAD": sanitizer, "PYTHONMALLOC": "malloc", "ASAN_OPTIONS": "detect_leaks=0"}
    env["PYTHONPATH"] = str(Path(__file__).parents[1])
    rounds = os.environ.get("KEELHAUL_FUZZ_ROUNDS", "100")
    subprocess.run([sys.executable, __file__, module, rounds], env=os.environ | env, check=True)


if __name__ == "__main__":
    spec = importlib.util.spec_from_file_location("_inlet", sys.argv[1])
    sanitized = importlib.util.module_from_spec(spec).Inlet
    fuzz_streams(sanitized, int(sys.argv[2]))
    fuzz_relay(sanitized, int(sys.argv[2]))
    fuzz_bytes(sanitized, 100 * int(sys.argv[2]))
