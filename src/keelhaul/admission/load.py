"""Whether a process is short of CPU. Everything that sheds or batches work reads this signal.

It measures how late the process's timers run, and how long ready steps wait to be started.
"""

import math

# The target for how late timers run. A request takes 10 to 20 times that long, and clients begin to
# repeat it after a second or two. A lower target would admit fewer jobs, because a loop that is
# never late cannot batch its work.
AIM_S = 0.03
MOST_LATE_S = 0.2
# Background jobs slow down from here on, well before normal ones lose their second drafts.
SPARE_BELOW_S = AIM_S / 2
# Jobs are refused once they spend `_AIMED_LAG` of their time waiting for this process. A refusal is
# a certain miss, so second drafts are given up much earlier, at `_FELT_LAG`.
_AIMED_LAG = 0.1
_FELT_LAG = 0.02
# The signal clears only well below the target, because admission control holds an overloaded
# process near the target, where it must go on saving CPU.
_RELIEVED_S = 0.7 * AIM_S
_SMOOTHING = 0.3
# How often a process that is not idle observes its lateness.
LOAD_TICK_S = 0.05
# A timer that is less late than this has found the process caught up with its work.
_PROMPT_S = AIM_S / 3
# A process that is caught up for this share of the time has room, however late it is in between.
_ROOMY_SHARE, _ROOM_AVERAGED_S = 0.4, 0.5


class LoadSignal:
    def __init__(self) -> None:
        self.late_s = 0.0
        # The lateness of the timers alone. Steps that queue in this process hold up no other.
        self.timers_late_s = 0.0
        self.is_high = False
        # The same with no cap, except that a single pause does not raise it past the cap.
        self.turn_s = 0.0
        self._lag = self._last_late_s = 0.0
        self.caught_up_share = 1.0

    @property
    def timers_backlog_s(self) -> float:
        """The part of `timers_late_s` that less work would cure.

        A process whose host stops it in spells catches up between them, and a full one never does.
        """
        return self.timers_late_s * max(1 - self.caught_up_share / _ROOMY_SHARE, 0.0)

    @property
    def backlog_s(self) -> float:
        """The same for `late_s`."""
        return max(self.timers_backlog_s, min(AIM_S * self._lag / _AIMED_LAG, self.late_s))

    def observe(self, late_s: float, lag: float = 0.0) -> None:
        """Call from a timer, with how late it ran and the executors' `Ready.lag`."""
        self._lag += _SMOOTHING * (lag - self._lag)
        self.timers_late_s += _SMOOTHING * (min(late_s, MOST_LATE_S) - self.timers_late_s)
        weight = 1 - math.exp(-(LOAD_TICK_S + late_s) / _ROOM_AVERAGED_S)
        self.caught_up_share += weight * ((late_s < _PROMPT_S) - self.caught_up_share)
        lasting_s, self._last_late_s = min(late_s, max(self._last_late_s, MOST_LATE_S)), late_s
        self.turn_s += _SMOOTHING * (lasting_s - self.turn_s)
        late_s = min(max(late_s, AIM_S * lag / _AIMED_LAG), MOST_LATE_S)
        self.late_s += _SMOOTHING * (late_s - self.late_s)
        threshold_s = _RELIEVED_S if self.is_high else AIM_S
        self.is_high = self.late_s > threshold_s or self._lag > _FELT_LAG
