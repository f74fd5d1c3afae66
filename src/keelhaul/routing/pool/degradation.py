"""Whether a model's outputs have become worse than they were. `quality_signals/decline.py` keeps
it.
"""

import math
from dataclasses import dataclass, field


@dataclass(slots=True)
class Degradation:
    # The evidence of a decline, and all models' weights when that was last 0.
    decline: float = 0.0
    calm_weights: dict[int, float] = field(default_factory=dict)
    # While it is under suspicion: those weights, and when the evidence was last strong.
    former_weights: dict[int, float] | None = None
    suspected_at: float = -math.inf
    # The margin that it may have lost, on the evidence so far.
    doubt: float = 0.0
    is_degraded: bool = False
    # The running mean of the evidence against each of two of its servers that were compared.
    peer_ratio: float = 0.0
    judged_since: float = math.inf
    # Since one of its outputs was last judged.
    idle_ticks: int = 0
