"""What befalls a world during a run. Times count from the start of the measured period."""

import math
from dataclasses import dataclass

from keelhaul.jobs.request import Preference
from keelhaul_bench.routing.judges import Judge

BURSTING_TENANT = 1
LABEL_DELAY_S = 30.0


@dataclass(frozen=True)
class Surge:
    start_s: float
    end_s: float
    extra_load: float
    one_tenant: bool = False


@dataclass(frozen=True, kw_only=True)
class Case:
    """Routers always start cold, at the start of the lead-in."""

    # Jobs arrive before and after those that are measured, so that these meet a busy pool.
    lead_in_s: float = 0.0
    measured_s: float = 120.0
    lead_out_s: float = 0.0
    # As a share of the pool's capacity.
    load: float = 0.7
    surges: tuple[Surge, ...] = ()
    # The variance of the times between arrivals, over that of a Poisson process.
    burstiness: float = 1.0

    # The next five begin at this time.
    trouble_at_s: float = 20.0
    # Multiplies the lengths of new jobs' outputs.
    stretch: float = 1.0
    # Of every fifth server.
    slowdown: float = 1.0
    second_model_worsens: bool = False
    large_server_worsens: bool = False
    large_servers_die: bool = False

    has_scores: bool = True
    # With one, every model has `quality = "judge"`.
    judge: Judge | None = None
    labelled_share: float = 0.0
    most_labels: float = math.inf
    prefer: Preference = "balanced"
    # Whether a job skips a revision after a check that passes.
    skips: bool = False
