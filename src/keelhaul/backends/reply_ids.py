"""Which model a stream says it is from. A gateway may fall back to another after any chunk."""

from keelhaul.backends.chunks import storable
from keelhaul.backends.faults import AttemptError
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Fault

_MAX_ID_CHARS = 256
_MOST_OTHERS = 8


class ReplyIds:
    __slots__ = ("_model", "main", "others")

    def __init__(self, model: Model) -> None:
        self._model = model
        # The id that the output began under.
        self.main = ""
        # Those of chunks with no output, which a gateway may write under an alias of its own.
        self.others: tuple[str, ...] = ()

    def note(self, name: object, chars_before: int, chars: int) -> None:
        """Takes a chunk's `model`, and the output's length before and after it."""
        if not (name and isinstance(name, str)):
            return
        given = storable(name[:_MAX_ID_CHARS])
        # An id that only repeats the request's proves nothing.
        if self.main and given in (self.main, self._model.asked_for):
            return
        if not self.main or chars > chars_before == 0:
            self.main, given = given, self.main
        elif chars > chars_before and "changing_ids" not in self._model.vouched_for:
            raise AttemptError(Fault.WRONG_MODEL, "another model took over in the output")
        if given and given not in (self._model.asked_for, *self.others):
            self.others = (*self.others, given)[-_MOST_OTHERS:]
