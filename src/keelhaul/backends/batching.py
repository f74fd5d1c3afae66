"""Decide which models' streams are worth reading in batches.

Waking for every token costs more than all else that a node does. The kernel can hold the bytes
back instead, but then only a closed connection shows promptly that the stream has ended. So a
batched stream costs a new connection, and pays only where chunks come much faster than sweeps.
"""

from collections import OrderedDict
from collections.abc import Callable, Sized

# A stream is read and decoded this often, and at its first token and its end. To the router the
# time between looks like a pause, and it waits for four usual pauses or 3 s before it doubts a
# request. So a longer time would delay that.
SWEEP_S = 0.72
# A new connection costs as much CPU as this many reads.
CONNECTION_COST_READS = 30
SECURE_CONNECTION_COST_READS = 200
# A handshake also delays each step by round trips, which only a busy worker should pay.
SECURE_FROM_STREAMS = 100
# Chunks that come faster than this arrive together anyway.
MAX_READS_PER_S = 1_000

# A server that does not close at once would delay every step. This many late closes in a row do not
# happen by chance.
LATE_CLOSES_IN_A_ROW = 8
# Some servers close when asked to, without announcing it in a header. They get this long to do so.
CLOSING_S = 0.1

# Discovered servers come and go, so the one that was used longest ago is forgotten.
MOST_SERVERS = 16_384

_WEIGHT_OF_NEWEST = 0.05


class Batching:
    def __init__(self, streams: Sized, read_gap_s: Callable[[], float] = float) -> None:
        """`read_gap_s` gives the least time between two reads of a stream that is not batched."""
        self._streams, self._read_gap_s = streams, read_gap_s
        self._reads_saved_by_model: dict[str, float] = {}
        self._late_closes_by_server = OrderedDict[str, int]()

    def pays(self, model: str, server: str, *, secure: bool) -> bool:
        if secure and len(self._streams) < SECURE_FROM_STREAMS:
            return False
        cost = SECURE_CONNECTION_COST_READS if secure else CONNECTION_COST_READS
        return (
            self._reads_saved_by_model.get(model, 0.0) > cost
            and self._late_closes_by_server.get(server, 0) < LATE_CLOSES_IN_A_ROW
        )

    def observe_pace(self, model: str, chunks: int, duration_s: float) -> None:
        least_gap_s = max(1 / MAX_READS_PER_S, self._read_gap_s())
        saved = min(chunks, duration_s / least_gap_s) - duration_s / SWEEP_S
        mean = self._reads_saved_by_model.get(model, saved)
        self._reads_saved_by_model[model] = mean + _WEIGHT_OF_NEWEST * (saved - mean)

    def observe_close(self, server: str, *, prompt: bool) -> None:
        late_closes = self._late_closes_by_server.pop(server, 0)
        self._late_closes_by_server[server] = 0 if prompt else late_closes + 1
        if len(self._late_closes_by_server) > MOST_SERVERS:
            self._late_closes_by_server.popitem(last=False)

    def closed_promptly(self, server: str) -> bool:
        return self._late_closes_by_server.get(server) == 0
