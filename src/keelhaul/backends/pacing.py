"""Decide which servers' streams are worth reading in batches.

Waking for every token costs more than all else that a node does. The kernel can hold the bytes
back instead, but then only a closed connection shows promptly that the stream has ended. So a
batched stream costs a new connection, and pays only where chunks come much faster than sweeps.
"""

# A stream is read and decoded this often, and at its first token and its end.
SWEEP_S = 0.2
# A new connection costs as much CPU as this many reads.
CONNECTION_COST_READS = 30
# Chunks that come faster than this arrive together anyway.
MAX_READS_PER_S = 1_000
MAX_SERVERS = 65_536

_WEIGHT_OF_NEWEST = 0.2


class Pacing:
    def __init__(self) -> None:
        self._reads_saved: dict[str, float] = {}

    def worth_batching(self, server: str) -> bool:
        return self._reads_saved.get(server, 0.0) > CONNECTION_COST_READS

    def observe(self, server: str, chunks: int, duration_s: float) -> None:
        saved = min(chunks, duration_s * MAX_READS_PER_S) - duration_s / SWEEP_S
        if len(self._reads_saved) >= MAX_SERVERS:
            self._reads_saved.clear()
        mean = self._reads_saved.get(server, saved)
        self._reads_saved[server] = mean + _WEIGHT_OF_NEWEST * (saved - mean)
