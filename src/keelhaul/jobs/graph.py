"""Which of a job's steps wait for which, and whose outputs each may see."""

from collections.abc import Sequence

from keelhaul.jobs.request import StepRequest


class Graph:
    """Steps are known by their index. A set of them is an int, with a bit for each."""

    __slots__ = ("followers", "loops", "parts", "places", "sees", "waits_for")

    def __init__(self) -> None:
        # By name.
        self.places: dict[str, int] = {}
        # For each step: its needs and theirs.
        self.sees: list[int] = []
        # For each step: what must be done before it starts, and the steps that wait for it so.
        # To the steps outside it, a loop's last step stands for all.
        self.waits_for: list[int] = []
        self.followers: list[tuple[int, ...]] = []
        # For each step of a loop: all of that loop's.
        self.loops: dict[int, range] = {}
        # The items and rounds of all its steps, as far as they say.
        self.parts = 0

    def copy(self) -> "Graph":
        graph = Graph()
        graph.places, graph.loops, graph.parts = self.places.copy(), self.loops.copy(), self.parts
        graph.sees, graph.waits_for = self.sees.copy(), self.waits_for.copy()
        graph.followers = self.followers.copy()
        return graph

    def add(self, step: StepRequest) -> None:
        """Whatever it names must be there. `steps.first_objection` checks that."""
        index, sees, waits_for = len(self.sees), 0, 0
        for need in self.needs(step):
            sees |= self.sees[need] | 1 << need
            awaited = self.loops[need][-1] if need in self.loops else need
            if not waits_for >> awaited & 1:
                waits_for |= 1 << awaited
                self.followers[awaited] += (index,)
        self.sees.append(sees)
        self.waits_for.append(waits_for)
        self.followers.append(())
        if step.name is not None:
            self.places[step.name] = index
        if step.repeat is not None:
            loop = range(self.places[step.repeat.start], index + 1)
            self.loops |= dict.fromkeys(loop, loop)
            self.parts += step.repeat.max * len(loop)
        elif step.for_each is not None:
            self.parts += len(step.for_each.items or ())

    def needs(self, step: StepRequest) -> Sequence[int]:
        """Those of the step that is to be added next."""
        if step.needs is not None:
            return [self.places[name] for name in step.needs]
        return (len(self.sees) - 1,) if self.sees else ()

    def seen_by(self, index: int) -> list[int]:
        sees = self.sees[index]
        return [earlier for earlier in range(index) if sees >> earlier & 1]
