"""What the load generator's clients saw of jobs' ends."""

from collections import defaultdict
from collections.abc import Mapping

from keelhaul.sim.load.ledger import Event, Rows
from keelhaul.sim.load.report import spread
from keelhaul_bench.cluster.figures import Figures, milliseconds


def notices(rows: Rows, last_token_s: Mapping[int, float]) -> Figures:
    """How soon waiting clients had these jobs, whose last tokens are timed from the load's start.

    The commit cannot be seen from outside. It comes after the last token and before the first
    client's answer, so the time from the commit to a client lies between the two figures.
    """
    told_s = defaultdict(list)
    notified = rows[rows["event"] == Event.NOTIFIED]
    for job, due_s, after_s in notified[["job", "due_s", "after_s"]].tolist():
        if job in last_token_s:
            told_s[job].append(due_s + after_s)
    from_token = [at - last_token_s[job] for job, times in told_s.items() for at in times]
    from_first = [at - min(times) for times in told_s.values() if len(times) > 1 for at in times]
    return {
        **milliseconds("last_token_to_client", spread(from_token)),
        **milliseconds("first_answer_to_client", spread(from_first)),
    }


def live_chats(rows: Rows, first_token_s: Mapping[int, float]) -> Figures:
    """What the cluster added to the streams whose first tokens are timed from the load's start."""
    rows = rows[rows["event"] == Event.STREAMED]
    rows = rows[[job in first_token_s for job in rows["job"].tolist()]] if len(rows) else rows
    added_s = [
        due_s + after_s - first_token_s[job]
        for job, due_s, after_s in rows[["job", "due_s", "after_s"]].tolist()
    ]
    return {
        **milliseconds("chat_first_text", spread(rows["after_s"])),
        **milliseconds("chat_first_token_to_client", spread(added_s)),
        **milliseconds("chat_longest_pause", spread(rows["pause_s"])),
    }


def admitted(rows: Rows, start_s: float, end_s: float) -> Figures:
    """Of the acknowledged jobs that were both offered and due back within the span.

    Later deadlines would flatter a cluster, since its pool empties once the load has ended. Jobs
    that failed or still ran count as late, so no drain is needed.
    """
    rows = rows[(rows["due_s"] >= start_s) & (rows["due_s"] + rows["deadline_s"] <= end_s)]
    if not (count := int((rows["event"] == Event.ACKNOWLEDGED).sum())):
        return {}
    on_time = rows[(rows["event"] == Event.COMPLETED) & rows["on_time"]]
    return {
        "admitted_jobs_judged": count,
        "admitted_on_time": len(on_time) / count,
        "admitted_on_time_and_right": int(on_time["right"].sum()) / count,
    }
