"""Today's router, but with counts of steps in place of predicted tokens in the choice of model.

PYTHONPATH=benchmarks/routing python benchmarks/routing/compare.py --router counting:router
"""

import math

from keelhaul.routing import create_router
from keelhaul.routing.pool.tier import Tier


def _wait_s(tier, priority=math.inf):
    if tier.open and not tier.waiting:
        return 0.0
    return (tier.line.ahead_of(priority) + 1) * tier.speed.step_s / tier.slots


def count_steps():
    """Changes every router in this process."""
    Tier.load = property(lambda tier: tier.taken + len(tier.waiting))
    Tier.wait_s = _wait_s


def router(seed):
    count_steps()
    return create_router(seed)
