"""What befalls a world during a run. Times count from the start of the measured period."""

import math
from dataclasses import dataclass
from typing import Literal

from keelhaul.jobs.request import Preference

MEASURED_S = 120.0
TROUBLE_AT_S = 20.0
OVERLOAD_ENDS_S = 70.0
BURSTING_TENANT = 1
LABEL_DELAY_S = 30.0
_WARM_UP_S = 400.0
# Time for the last labelled jobs of a warm-up to end, and for their labels to come.
_LAST_LABELS_S = 90.0


@dataclass(frozen=True)
class Surge:
    start_s: float
    end_s: float
    extra_load: float
    one_tenant: bool = False


@dataclass(frozen=True)
class Case:
    name: str
    about: str
    # As a share of the world's capacity.
    load: float = 0.7
    surges: tuple[Surge, ...] = ()
    stretch: float = 1.0
    stretch_from_s: float = TROUBLE_AT_S
    # Of every fifth server.
    slowdown: float = 1.0
    second_model_worsens: bool = False
    large_server_worsens: bool = False
    large_servers_die: bool = False
    cold: bool = False
    labelled_share: float = 0.0
    most_labels: float = math.inf
    # The warm-up labels every job until it has given this many labels.
    warm_up_labels: int = 0
    # How well scores tell right from wrong: as the world has it, with this AUC, or no scores.
    score_auc: float | Literal["own"] | None = "own"
    prefer: Preference = "balanced"
    # Whether a job skips a revision after a check that passes.
    skips: bool = False
    # A long case runs on a part of the usual pool, to save CPU.
    pool_share: float = 1.0
    # Jobs arrive before and after those that are measured, so that they meet a busy pool.
    lead_in_s: float = 40.0
    measured_s: float = MEASURED_S
    lead_out_s: float = 30.0
    training: bool = False

    def warm_up(self, capacity_per_s: float) -> "Case":
        """The calm period whose saved learning this case starts from."""
        known = self.stretch if self.stretch_from_s < 0 else 1.0
        load, labels = self.load if known > 1 else 0.7, self.warm_up_labels
        return Case(
            "warm-up",
            "Steady load, on other jobs than are measured",
            load=load,
            stretch=known,
            stretch_from_s=-math.inf,
            labelled_share=1.0 if labels else self.labelled_share,
            most_labels=labels or math.inf,
            score_auc=self.score_auc,
            skips=self.skips,
            lead_in_s=0,
            measured_s=labels / (load * capacity_per_s) + _LAST_LABELS_S if labels else _WARM_UP_S,
            lead_out_s=0,
            training=True,
        )


_BURSTS = (Surge(20, 40, 1.0, one_tenant=True), Surge(70, 90, 1.0, one_tenant=True))

STANDARD = (
    *(Case(f"steady-{p}", f"{p}% of capacity", load=p / 100) for p in (30, 50, 70, 85, 95)),
    Case("burst", "One tenant twice adds a whole capacity for 20 s", surges=_BURSTS),
    Case("drift", "At 45% load, lengths double without warning", load=0.45, stretch=2),
    Case(
        "overload",
        "3 times capacity for 50 s",
        surges=(Surge(TROUBLE_AT_S, OVERLOAD_ENDS_S, 2.3),),
    ),
    Case("slow", "A fifth of the servers become 4 times slower", slowdown=4),
    Case("worse", "The second model falls below the first", second_model_worsens=True),
    Case("lost", "At 95% load, a third of the large servers die", 0.95, large_servers_die=True),
    Case("cold", "Nothing has been learned yet", cold=True, lead_in_s=0),
    Case("labelled", "2% of jobs are labelled 30 s after they end", labelled_share=0.02),
)
SCORES = (
    Case("scores-none", "Servers send no scores", score_auc=None),
    *(Case(f"scores-{p}", f"Scores have an AUC of 0.{p}", score_auc=p / 100) for p in (50, 58, 70)),
)
FURTHER = (
    *SCORES,
    Case("taught", "The warm-up had 20,000 labels", labelled_share=0.02, warm_up_labels=20_000),
    Case(
        "lasting-overload",
        "3 times capacity for ten minutes, and beyond",
        surges=(Surge(0, 660, 2.3),),
        pool_share=0.5,
        measured_s=600,
        lead_out_s=60,
    ),
    Case("skipping", "Jobs skip `revise` after a `check` that passes", skips=True),
    Case("speed", "At 10% load, every job prefers speed", 0.1, prefer="speed", measured_s=720),
    Case(
        "bad-server",
        "One large server falls below the first model",
        large_server_worsens=True,
        measured_s=240,
    ),
)
# What `drift` is held against.
DRIFT_KNOWN = Case(
    "drift-known", "Lengths were always double", load=0.45, stretch=2, stretch_from_s=-math.inf
)
CASES = {case.name: case for case in (*STANDARD, *FURTHER, DRIFT_KNOWN)}
