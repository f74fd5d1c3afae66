"""Takes the text of deleted jobs out of the checkpoint of a node that cannot follow the log.

Each job keeps its records, so that later ones have the same effect as on any other node, but it
ends with no row. No client sees that, since its deletion was committed before: a read waits for
that, and no node that lacks it can be elected.
"""

from msgspec.structs import replace

from keelhaul.jobs.records import Accepted, Answered, Appended, Entry, Part, StepDone, Unshared

# No packed body begins like this.
BLANK = b"\0blank"
_WITH_TEXT = Accepted, StepDone, Appended, Answered, Part, Unshared


def blanked(entry: Entry) -> Entry:
    if not isinstance(entry.record, _WITH_TEXT):
        return entry
    record = replace(entry.record, body=BLANK)
    return replace(entry, record=replace(record, digest=b"") if type(record) is Part else record)


def is_blank(entry: Entry) -> bool:
    return getattr(entry.record, "body", None) == BLANK
