"""A process's place on the roster, which decides whether its last `Hold` still counts."""

from random import Random

from keelhaul.leader.protocol import Hold
from keelhaul.leader.roster import Roster


class Stint:
    def __init__(self, random: Random) -> None:
        self._random = random
        self.roster = Roster()
        self.start_afresh()

    def start_afresh(self) -> None:
        """No roster lists the new number, and only a dealer that can commit is able to add it."""
        self.process = self._random.getrandbits(63)
        self.dealt = Hold(0, {}, {})

    @property
    def hold(self) -> Hold:
        """What the process may use."""
        dealt = self.dealt
        has_ended = self.roster.has_ended(self.process, dealt.stint)
        return Hold(dealt.version, {}, {}) if has_ended else dealt
