"""What the servers saw, one JSON line for each chat request, for a checker to read."""

import hashlib
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec


class Exchange(msgspec.Struct, omit_defaults=True, gc=False):
    server: str
    model: str
    # Unix seconds.
    started: float
    ended: float
    # "stop" or "length" if answered whole; "closed" by the client; "dead"; "overflow"; "open" at
    # shutdown; or the name of the misbehaviour that spoiled it.
    outcome: str
    # Digests of the prompt's parts, which blank lines separate, and of all the content sent.
    job: str
    earlier: list[str]
    instruction: str
    digest: str
    prompt: str | None = None
    text: str | None = None
    # When the request was sent, if a proxy says that it held it back.
    held_since: float | None = None
    first_token: float | None = None

    @property
    def step(self) -> int:
        return len(self.earlier)


class Arrival(NamedTuple):
    at: float
    prompt: str
    held_since: float | None
    first_token: float | None = None


def digest(text: str) -> str:
    return hashlib.sha1(text.encode(), usedforsecurity=False).hexdigest()[:16]


class Recorder:
    """Unbuffered, so a killed process keeps all but the requests that it had open."""

    def __init__(self, folder: Path, *, with_text: bool) -> None:
        path = folder / f"servers-{os.getpid()}.jsonl"
        self._file = path.open("ab", buffering=0)
        self._with_text = with_text

    def write(self, server: str, model: str, arrival: Arrival, outcome: str, text: str) -> None:
        (started, prompt, held_since, first_token), ended = arrival, time.time()
        parts = [digest(part) for part in prompt.split("\n\n")]
        exchange = Exchange(
            server, model, started, ended, outcome, parts[0], parts[1:-1], parts[-1], digest(text)
        )
        exchange.held_since, exchange.first_token = held_since, first_token
        if self._with_text:
            exchange.prompt, exchange.text = prompt, text
        self._file.write(msgspec.json.encode(exchange) + b"\n")


def read_records(folder: Path | str) -> Iterator[Exchange]:
    """In no particular order. A line that is still being written is left out."""
    decode = msgspec.json.Decoder(Exchange).decode
    for path in sorted(Path(folder).glob("servers-*.jsonl")):
        with path.open("rb") as file:
            yield from (decode(line) for line in file if line.endswith(b"\n"))
