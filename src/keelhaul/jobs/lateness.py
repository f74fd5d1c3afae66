"""When a job is late, for reports, routing and all that shows a job."""

from keelhaul.jobs.records import Answered, Appended, Entry


def due_from_s(history: list[Entry]) -> float:
    """When its deadline began to count: at its acceptance, or at the last append or results.

    A bare close is an append too, since the job has only waited for its client until then.
    """
    for entry in reversed(history):
        record = entry.record
        if type(record) is Appended or (type(record) is Answered and record.restarts_deadline):
            return entry.time_s
    return history[0].time_s


def late_s(history: list[Entry], deadline_s: float) -> float:
    """How long after its deadline an ended job ended, or 0."""
    return max(0.0, history[-1].time_s - due_from_s(history) - deadline_s)
