"""The clients in this process that can take live text straight from a model's stream.

Text usually passes through the attempt's answer, its executor and a feed of drafts. Where one
process has both ends, most of it can go directly, and then again by the usual way in larger pieces.
A listener takes only text that continues exactly what it has, and passes over what it has seen. So
the client's side always knows what it has sent, and neither way can repeat or splice text.
"""

from collections.abc import Callable

# Called with an offset in code points, and the text that starts there. False if it took none.
Listener = Callable[[int, str], bool]

# By the random number that names an attempt's text, which only its watchers are told.
by_source: dict[int, Listener] = {}
