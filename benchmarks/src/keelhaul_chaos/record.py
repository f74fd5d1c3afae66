"""The record of a run: JSON lines in a folder, one file for each process that wrote any.

Times are Unix seconds. All clients of a run share one machine's clock, so the order of their calls
is exact. `sent` is read before a request leaves and `answered` after its reply is in.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import msgspec

from keelhaul.sim.servers.record import read_records

FORMAT = 1

# Statuses for a call that got no reply. An unsent request cannot have had any effect.
UNSENT = -1
UNANSWERED = 0

Operation = Literal[
    "submit",
    "submit_again",
    "submit_other_body",
    "append",
    "read",
    "audit",
    "event",
    "stream_end",
    "cancel",
    "give_up",
    "delete",
    "foreign_read",
    "foreign_cancel",
    "feedback",
    "contrary_feedback",
]
Role = Literal[
    "wait",
    "poll",
    "stream",
    "repeat",
    "reuse",
    "snoop",
    "cancel",
    "delete",
    "time_out",
    "once",
    "keyless",
    "append",
    "background",
    "label",
    "tag",
    "skip",
]


class Line(msgspec.Struct, tag=True, omit_defaults=True, gc=False):
    pass


class Run(Line):
    """The cluster under test, and when it had load."""

    format: int
    nodes: list[str]
    retention_s: float
    start: float
    load_s: float


class Offer(Line):
    """One job that a client wants. Its marker is the digest of its input, which servers see too."""

    marker: str
    role: Role
    tenant: str
    at: float
    steps: int
    deadline_s: float
    timeout_s: float
    # Of its steps. The last one is never among them.
    skippable: int = 0


class View(msgspec.Struct, array_like=True, gc=False):
    """A job as one reply showed it, with digests in place of text."""

    id: str
    tenant: str | None
    status: str
    version: int
    # For each completed step: the digest of its output, and a checksum of all its fields.
    outputs: list[str]
    step_checksums: list[int]
    # Whether the completed steps are the first ones, with no gap.
    in_order: bool
    output: str | None
    error_code: str | None
    has_reason: bool
    checksum: int
    created_at: float = 0
    waiting: bool = False
    # Left out of `checksum`, since it changes without a new version.
    correct: bool | None = None
    # Skipped steps are left out of `outputs`, as they are left out of later prompts.
    skipped: int = 0

    @property
    def ended(self) -> bool:
        return self.status in ("completed", "failed")


class Call(Line):
    """One request and its reply. An event counts as a read that began when its stream did."""

    marker: str
    operation: Operation
    node: str
    sent: float
    answered: float
    status: int
    # The problem's code, what went wrong with the connection, or "done" for a tag's last call.
    code: str = ""
    view: View | None = None
    wait_s: float = 0
    last_event_id: int | None = None
    # How the reply departs from the documented shape.
    flaw: str = ""
    # Why a job was refused as busy.
    detail: str = ""


class Listed(msgspec.Struct, gc=False):
    id: str
    status: str
    tenant: str
    created_at: float


class Listing(Line):
    """One page of a tenant's GET /v1/jobs."""

    tenant: str
    node: str
    sent: float
    answered: float
    status: int
    jobs: list[Listed] = []
    # The creation time of the last job on the page before, if there was one.
    below: float | None = None
    is_last: bool = False


class FeedPage(Line):
    """One page of a tenant's GET /v1/ended, asked for with the cursor of the page before."""

    tenant: str
    node: str
    sent: float
    answered: float
    ids: list[str]
    more: bool


class Grade(Line):
    """Whether a completed job's answer was right, by the simulated truth."""

    marker: str
    right: bool
    # How the prompts behind its outputs differ from its input, outputs and instructions.
    flaw: str = ""


class Probe(Line):
    """One GET /readyz."""

    node: str
    sent: float
    answered: float
    status: int


class PoolSample(Line):
    """One GET /v1/pool. `busy` has (running, reserved tokens) for each server that is not idle."""

    node: str
    sent: float
    answered: float
    status: int
    busy: dict[str, tuple[int, float]] = {}
    down: list[str] = []
    missing_nodes: list[str] = []
    # Taken when all work was over. If it showed any, another followed 5 s later.
    final: bool = False


class ClusterSample(Line):
    """One GET /v1/cluster that was answered with 200."""

    node: str
    sent: float
    answered: float
    states: dict[str, str]
    # Nodes that said that they were still copying ended jobs.
    copying: list[str] = []


class Lag(Line):
    """The longest that a client process was kept from running, so that readers can discount it."""

    worst_s: float


class Fault(Line):
    """One fault, from when it was in force to when it was undone, each give or take `slack_s`."""

    kind: str
    start: float = 0
    end: float = 0
    slack_s: float = 0.05
    # Nodes whose process may be gone or frozen, which need not answer.
    stopped: list[str] = []
    # Nodes that must answer, but that the cluster cannot count on.
    hindered: list[str] = []
    # Nodes that surely exchange nothing with a majority.
    isolated: list[str] = []
    # Whether it is sure that no majority can save anything.
    no_durable_majority: bool = False
    # Whether its nodes must become ready even though another fault goes on.
    recovers_regardless: bool = False
    # Servers that send nothing, and servers that some or all nodes get no good answer from.
    silent_servers: list[str] = []
    faulty_servers: list[str] = []
    # Of the nodes that were sent SIGTERM.
    exit_codes: list[int] = []

    @property
    def nodes(self) -> list[str]:
        return sorted({*self.stopped, *self.hindered, *self.isolated})


class Server(Line):
    """A model server. The nodes may know it by the URL of a proxy."""

    url: str
    model: str
    slots: int
    proxy: str | None = None


class Attempt(Line):
    """One request as a model server saw it."""

    marker: str
    server: str
    start: float
    end: float
    # Digests of the earlier outputs in the prompt, in order.
    earlier: list[str]
    # The digest of the text, if all of it was sent with a good finish reason.
    output: str | None = None
    # When the node sent it, if a cut then held it back.
    held_since: float | None = None

    @property
    def step(self) -> int:
        return len(self.earlier)


class Footprint(Line):
    """What one node holds at one moment."""

    node: str
    at: float
    memory_bytes: int
    descriptors: int
    disk_bytes: int
    metric_series: int


Entry = (
    Run
    | Offer
    | Call
    | Listing
    | FeedPage
    | Grade
    | Probe
    | PoolSample
    | ClusterSample
    | Lag
    | Fault
    | Server
    | Attempt
    | Footprint
)


class Writer:
    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("xb")

    def write(self, entry: Entry) -> None:
        self._file.write(msgspec.json.encode(entry) + b"\n")

    def close(self) -> None:
        self._file.close()


def read_folders(folders: Iterable[Path]) -> Iterator[Entry]:
    """Everything in these folders, the records of simulated servers included."""
    for folder in folders:
        for path in sorted(folder.glob("*.jsonl")):
            if not path.name.startswith("servers-"):
                yield from _read(path)
        for seen in read_records(folder):
            output = seen.digest if seen.outcome in ("stop", "length") else None
            times = seen.started, seen.ended
            yield Attempt(seen.job, seen.server, *times, seen.earlier, output, seen.held_since)


def _read(path: Path) -> Iterator[Entry]:
    decoder = msgspec.json.Decoder(Entry)
    with path.open("rb") as lines:
        for number, line in enumerate(lines, 1):
            try:
                if line.strip():
                    yield decoder.decode(line)
            except msgspec.DecodeError as error:
                raise ValueError(f"{path}, line {number}: {error}") from None
