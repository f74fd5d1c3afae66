"""Picks which of a model's outputs teach its speed and its quality. A busy model has plenty."""

# A token bucket of this size, which gains one each tick, says which outputs are learned from. Once
# it is empty, only a sample of them is.
MOST_LESSONS = 2000
STRIDE = 8


class Sampler:
    def __init__(self) -> None:
        self._lessons = MOST_LESSONS
        self._passed = 0

    def draw(self) -> int:
        """How many outputs the next one stands for: 0 if it is passed over."""
        self._passed += 1
        if self._lessons:
            self._lessons -= 1
        elif self._passed < STRIDE:
            return 0
        weight, self._passed = self._passed, 0
        return weight

    def tick(self) -> None:
        self._lessons = min(self._lessons + 1, MOST_LESSONS)
