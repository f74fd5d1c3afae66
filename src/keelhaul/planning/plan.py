"""What a plan says, and what may be asked of one."""

import re
from collections.abc import Mapping, Sequence

import msgspec

from keelhaul.planning.traces import PoolModel

MOST_SERVERS = 1_000_000
LEAST_LOAD, MOST_LOAD = 0.01, 100.0


class PlanError(ValueError):
    """Its message is for the operator."""


class Forecast(msgspec.Struct):
    # A share of all jobs offered, and the sum of the next four.
    miss_rate: float
    refused_share: float
    failed_share: float
    late_share: float
    wrong_share: float
    # Of the jobs that complete.
    mean_s: float
    jobs_per_s: float
    servers: dict[str, int]


class Plan(msgspec.Struct):
    now: Forecast
    planned: Forecast
    # By model: the misses an hour that one more server would save, in the planned pool.
    next_server: dict[str, float]
    # How much traffic it rests on, the jobs sampled from that, and how many had feedback.
    traffic_s: float
    sampled: int
    labelled: int
    # With few labels, the share of wrong jobs is mostly what the router believes.
    rightness_is_estimate: bool


def parse_servers(text: str) -> dict[str, int]:
    """From "large=80,medium=150"."""
    servers: dict[str, int] = {}
    for entry in filter(None, map(str.strip, text.split(","))):
        name, _, count = (part.strip() for part in entry.rpartition("="))
        if not name:
            raise PlanError(f"{entry!r} must be a model and a number of servers, as in large=80.")
        if not re.fullmatch("[0-9]{1,9}", count) or not 1 <= int(count) <= MOST_SERVERS:
            raise PlanError(
                f"The servers of {name!r} must be a whole number from 1 to {MOST_SERVERS:,}, "
                f"not {count!r}."
            )
        if name in servers:
            raise PlanError(f"{name!r} is named twice.")
        servers[name] = int(count)
    return servers


def check_servers(servers: Mapping[str, int], models: Sequence[PoolModel]) -> None:
    for name in servers:
        for model in models:
            if name in model.adapters:
                raise PlanError(f"{name!r} is an adapter, and uses the servers of {model.name!r}.")
        if name not in (names := [model.name for model in models]):
            raise PlanError(f"No model is named {name!r}. The models are {', '.join(names)}.")
