"""Signs that the sampled time held an outage, which a forecast would take to go on."""

from itertools import pairwise

from keelhaul.planning.traces import Traffic

# A gap counts if it is this long, and this many of the sampled jobs were due in it.
_GAP_S, _GAP_JOBS = 10.0, 30
# The replay must miss this share of the jobs, and this many, and explain under half of the loss.
_UNEXPLAINED_SHARE, _UNEXPLAINED_JOBS = 0.03, 5
_ADVICE = "If that was an outage, it distorts this plan. Try again after ten minutes without one."


def warnings(traffic: Traffic, lost: float, replayed: float) -> list[str]:
    """The two are the shares of jobs not on time: in fact, and in the present pool's replay."""
    found, jobs = [], len(traffic.jobs)
    if lost - replayed > max(_UNEXPLAINED_SHARE, _UNEXPLAINED_JOBS / jobs, replayed):
        found.append(
            f"{lost:.0%} of the recent jobs were late, refused or failed, "
            f"and the load explains only {replayed:.0%}. {_ADVICE}"
        )
    times = sorted(job.created_at for job in traffic.jobs)
    gap_s = max((later - earlier for earlier, later in pairwise(times)), default=0.0)
    if gap_s >= max(_GAP_S, _GAP_JOBS * traffic.seconds / jobs):
        found.append(f"No job was accepted for about {gap_s:.0f} s. {_ADVICE}")
    return found
