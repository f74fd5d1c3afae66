"""When a job is late, for reports, routing and all that shows a job."""

from keelhaul.jobs.records import Appended, Entry


def due_from_s(history: list[Entry]) -> float:
    """When its deadline began to count: at its acceptance, or afresh at its last append.

    A bare close is an append too, since the job has only waited for its client until then.
    """
    if getattr(history[0].record, "open_steps", 0):
        for entry in reversed(history):
            if isinstance(entry.record, Appended):
                return entry.time_s
    return history[0].time_s


def late_s(history: list[Entry], deadline_s: float) -> float:
    """How long after its deadline an ended job ended, or 0."""
    return max(0.0, history[-1].time_s - due_from_s(history) - deadline_s)
