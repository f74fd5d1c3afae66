"""Which of a job's steps wait for which, and whose outputs each may see."""

from collections.abc import Sequence

from keelhaul.jobs.request import StepRequest


class Graph:
    """Steps are known by their index. A set of them is an int, with a bit for each."""

    __slots__ = ("followers", "loops", "places", "sees", "waits_for")

    def __init__(self) -> None:
        # By name.
        self.places: dict[str, int] = {}
        # For each step: its needs and theirs.
        self.sees: list[int] = []
        # For each step: what must be done before it starts, and the steps that wait for it so.
        # To the steps outside it, a loop's last step stands for all.
        self.waits_for: list[int] = []
        self.followers: list[list[int]] = []
        # For each step of a loop: all of that loop's.
        self.loops: dict[int, range] = {}

    def add(self, step: StepRequest) -> None:
        """Whatever it names must be there. `steps.first_objection` checks that."""
        index, sees, waits_for = len(self.sees), 0, 0
        for need in self.needs(step):
            sees |= self.sees[need] | 1 << need
            awaited = self.loops[need][-1] if need in self.loops else need
            if not waits_for >> awaited & 1:
                waits_for |= 1 << awaited
                self.followers[awaited].append(index)
        self.sees.append(sees)
        self.waits_for.append(waits_for)
        self.followers.append([])
        if step.name is not None:
            self.places[step.name] = index
        if step.repeat is not None:
            loop = range(self.places[step.repeat.start], index + 1)
            self.loops |= dict.fromkeys(loop, loop)

    def needs(self, step: StepRequest) -> Sequence[int]:
        """Those of the step that is to be added next."""
        if step.needs is not None:
            return [self.places[name] for name in step.needs]
        return (len(self.sees) - 1,) if self.sees else ()

    def seen_by(self, index: int) -> list[int]:
        sees = self.sees[index]
        return [earlier for earlier in range(index) if sees >> earlier & 1]

    def most_parts(self, step: StepRequest, index: int) -> int:
        """The items or rounds that this step of the graph gives its job, as far as it says."""
        if step.repeat is not None:
            return step.repeat.max * len(self.loops[index])
        return len(step.for_each.items or ()) if step.for_each is not None else 0
