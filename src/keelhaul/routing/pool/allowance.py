"""How many audits and explorations a model may be sent. An idle hosted model still bills them."""

# Each other request earns this much of one, which keeps them under 2% of all.
EARNED = 0.019
MOST_SAVED = 2.0
# A new router may also make this many, but only for what it has yet to measure.
FIRST_GRANT = 200


class Allowance:
    def __init__(self) -> None:
        self._earned = 0.0
        self.grant = FIRST_GRANT

    def earn(self) -> None:
        if self._earned < MOST_SAVED:
            self._earned += EARNED

    @property
    def has_earned(self) -> bool:
        return self._earned >= 1

    def spend(self) -> None:
        if self.has_earned:
            self._earned -= 1
        else:
            self.grant = max(self.grant - 1, 0)
