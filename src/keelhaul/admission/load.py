"""Whether a process is short of CPU. Everything that sheds or batches work reads this one signal.

The sign is lateness: of the process's timers, or of the steps that are waiting for it.
"""

# A request takes 10 to 20 times a timer's lateness, and clients begin to repeat it at a second or
# two. Aiming lower costs jobs, because a loop that is never late batches nothing.
AIM_S = 0.03
MOST_LATE_S = 0.2
# The share of a job's time that may go in waiting for this process before jobs are refused, which
# is a certain miss. A small part of it is enough to give up second drafts.
_AIMED_LAG = 0.1
_FELT_LAG = 0.02
# Admission holds an overloaded process near the aim, and it must go on economizing there.
_RELIEVED_S = 0.7 * AIM_S
_SMOOTHING = 0.3


class LoadSignal:
    def __init__(self) -> None:
        self.late_s = 0.0
        # Of the timers alone. Steps that queue here hold up no other process.
        self.timers_late_s = 0.0
        self.is_high = False
        self._lag = 0.0

    def observe(self, late_s: float, lag: float = 0.0) -> None:
        """Call from a timer, with how late it ran and the executors' `Ready.lag`."""
        self._lag += _SMOOTHING * (lag - self._lag)
        self.timers_late_s += _SMOOTHING * (min(late_s, MOST_LATE_S) - self.timers_late_s)
        late_s = min(max(late_s, AIM_S * lag / _AIMED_LAG), MOST_LATE_S)
        self.late_s += _SMOOTHING * (late_s - self.late_s)
        threshold_s = _RELIEVED_S if self.is_high else AIM_S
        self.is_high = self.late_s > threshold_s or self._lag > _FELT_LAG
