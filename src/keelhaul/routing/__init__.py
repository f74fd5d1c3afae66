"""Where and when each step runs. No I/O and no clock.

`router.PolicyRouter` holds the mechanics that any router needs, and a `policy.Policy` makes its
choices. These terms recur:

A margin is the probit of the chance that an attempt is right. A job's ease is its random effect on
its steps' margins, and its size is that on their log lengths.

A separation is d-prime: how far apart the scores of right and wrong outputs lie, in standard
deviations of their noise.

A job is sound while its committed steps leave it on course for a right answer. A step's stake is
how much more likely the job is to end right if that step is right.

A lesson is the gradient and curvature of an observation's log-likelihood, which is all that an
online Bayesian update needs.

A run is one request to a server. Worths, costs and prices are shares of one job that is right and
on time.
"""

from keelhaul.routing.interface import Router


def create_router(seed: int) -> Router:
    # Imported here so that a module that needs only the interface does not load numpy.
    from keelhaul.routing.model_choice.planner import Planner
    from keelhaul.routing.router import PolicyRouter

    return PolicyRouter(seed, Planner)
