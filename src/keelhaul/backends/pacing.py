"""Decide which models' streams are worth reading in batches.

Waking for every token costs more than all else that a node does. The kernel can hold the bytes
back instead, but then only a closed connection shows promptly that the stream has ended. So a
batched stream costs a new connection, and pays only where chunks come much faster than sweeps.
"""

# A stream is read and decoded this often, and at its first token and its end. The router
# takes 3 s to doubt a silent request and must have let go by 5 s, so this cannot be much longer.
SWEEP_S = 0.5
# A new connection costs as much CPU as this many reads.
CONNECTION_COST_READS = 30
# Chunks that come faster than this arrive together anyway.
MAX_READS_PER_S = 1_000

_WEIGHT_OF_NEWEST = 0.05


class Pacing:
    def __init__(self) -> None:
        self._reads_saved: dict[str, float] = {}

    def worth_batching(self, model: str) -> bool:
        return self._reads_saved.get(model, 0.0) > CONNECTION_COST_READS

    def observe(self, model: str, chunks: int, duration_s: float) -> None:
        saved = min(chunks, duration_s * MAX_READS_PER_S) - duration_s / SWEEP_S
        mean = self._reads_saved.get(model, saved)
        self._reads_saved[model] = mean + _WEIGHT_OF_NEWEST * (saved - mean)
