"""The provisional text of the jobs that somebody is watching. None of it is replicated."""

from dataclasses import dataclass

from keelhaul.jobs.view import Draft

# A watcher asks again well within this time, so after it the executor is told to stop sending.
WATCHED_S = 10.0
# Bounds what one slow client holds in the node that serves it.
_MOST_CHARS_A_READ = 16_384


@dataclass(slots=True, eq=False)
class Drafting:
    """The latest attempt at a job's next step, as far as it has got."""

    watched_until: float
    text: Draft | None = None

    def add(self, draft: Draft) -> None:
        held = self.text
        if draft.offset == 0:
            self.text = draft
        elif held is not None and held.source == draft.source and draft.offset == len(held.text):
            held.text += draft.text

    def after(self, source: int, offset: int) -> Draft | None:
        """What a watcher lacks that has `offset` code points of the attempt `source`."""
        held = self.text
        if held is None:
            return None
        start = offset if held.source == source else 0
        text = held.text[start : start + _MOST_CHARS_A_READ]
        return Draft(held.step, held.attempt, start, text, held.source) if text else None
