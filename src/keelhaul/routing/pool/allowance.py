"""How many audits and explorations a model may be sent. An idle hosted model still bills them."""

# Each other request earns this much of one for routine use, and this much for the reserve. That
# keeps them under 2% of all.
EARNED = 0.014
RESERVED = 0.005
MOST_EARNED = 3.0
# The reserve starts full. It pays for measuring a model that is new, or that may have got worse.
FULL_RESERVE = 200.0


class Allowance:
    def __init__(self) -> None:
        self.earned = 0.0
        self.reserve = FULL_RESERVE
        # The model beside whose attempt its last audit ran.
        self.partner = ""

    def earn(self) -> None:
        if self.earned < MOST_EARNED:
            self.earned += EARNED
        if self.reserve < FULL_RESERVE:
            self.reserve += RESERVED

    def spend(self) -> None:
        if self.earned >= 1:
            self.earned -= 1
        else:
            self.reserve -= 1
