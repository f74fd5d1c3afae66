"""Something that an operator should know, in the one shape that every display shares."""

from typing import Literal

import msgspec

# A "page" is costing jobs or safety now, a "ticket" will if it is left, and a "notice" is neither.
Severity = Literal["page", "ticket", "notice"]


class Alert(msgspec.Struct, frozen=True):
    # From a fixed set, such as "servers_down".
    kind: str
    severity: Severity
    # Whole sentences that say what is wrong and, where it is known, what to do.
    message: str
    # The nodes, models, servers or error codes concerned. They never come from a client.
    subjects: tuple[str, ...] = ()
