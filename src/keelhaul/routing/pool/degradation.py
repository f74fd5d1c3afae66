"""Whether a model's outputs are what they were. `quality_signals/decline.py` keeps it."""

from dataclasses import dataclass


@dataclass(slots=True)
class Degradation:
    # Whether they have become worse, and the margin that the model loses for that.
    is_degraded: bool = False
    markdown: float = 0.0
    # How often to audit it from its reserve. A model that seems worse soon gets no other work.
    audit_rate: float = 0.0
    # About when they began to read differently, if that was lately.
    changed_at: float | None = None
