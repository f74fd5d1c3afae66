"""The clients in this process that can take live text straight from a model's stream.

Text usually passes through the attempt's answer, its executor and a feed of drafts. Where one
process has both ends, most of it can go directly, and then again by the usual way in larger pieces.
A listener takes only text that continues exactly what it has, and passes over what it has seen. So
the client's side always knows what it has sent, and neither way can repeat or splice text.

A listener that is up to date may also lend its socket to the stream's inlet, which then writes each
piece itself. The client's side recalls the socket before it does anything else, and so learns what
was sent.
"""

from collections.abc import Callable
from typing import Protocol


class Borrower(Protocol):
    """See `backends/inlet.py`."""

    def borrow(self, fd: int, before: bytes, after: bytes, permit: object) -> None: ...

    def give_back(self) -> tuple[bytes, bytes]: ...


class Shortcut(Protocol):
    """A way to one client that needs no task."""

    def send(self, text: str) -> bool:
        """False if it sent none."""

    def lend(self, inlet: Borrower, on_sent: Callable[[str], None]) -> bool:
        """If it does, `on_sent` gets all that the inlet has sent, once the socket is recalled."""

    def recall(self) -> None: ...


class Listener(Protocol):
    @property
    def is_busy(self) -> bool:
        """Whether it has yet to send text that came the usual way."""

    def take(self, offset: int, text: str) -> bool:
        """The offset is in code points. False if it took none."""

    def lend(self, inlet: Borrower) -> bool:
        """Call only directly after it took the last text that the inlet has shown."""

    def recall(self) -> None: ...


# By the random number that names an attempt's text, which only its watchers are told.
by_source: dict[int, Listener] = {}
# The API sets this. An inlet writes only while it returns the permit that the socket came with.
current_permit: Callable[[], object] = object
