"""Whether a model's outputs have become worse than they were. `learning/decline.py` keeps it."""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class Standing:
    # The evidence of a decline, and its lead over the other models when that was last 0.
    decline: float = 0.0
    calm_lead: float = 0.0
    # While it is under suspicion: the lead that it had, and when the evidence was last strong.
    former_lead: float | None = None
    suspected_at: float = -math.inf
    # The margin that it may have lost, on the evidence so far.
    doubt: float = 0.0
    is_degraded: bool = False
    # Since one of its outputs was last judged.
    idle_ticks: int = 0
