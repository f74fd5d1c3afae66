"""What a plan says, and what may be asked of one."""

import re
from collections.abc import Mapping, Sequence
from typing import Annotated

import msgspec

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
    # Sentences on why that traffic may be untypical.
    warnings: list[str]
    # With next to no labels, `wrong_share` is no forecast, and so neither is `miss_rate`.
    rightness_is_guess: bool = False


class PlanQuery(msgspec.Struct, forbid_unknown_fields=True):
    servers: str = ""
    load: Annotated[float, msgspec.Meta(ge=LEAST_LOAD, le=MOST_LOAD)] = 1.0


class TrafficQuery(msgspec.Struct, forbid_unknown_fields=True):
    # After this long, the sample is cut short.
    wait: Annotated[float, msgspec.Meta(ge=0, le=60)] = 15.0


def parse_servers(text: str) -> dict[str, int]:
    """From "large=80,medium=150"."""
    servers: dict[str, int] = {}
    for entry in filter(None, map(str.strip, text.split(","))):
        name, _, count = (part.strip() for part in entry.rpartition("="))
        if not (name and re.fullmatch("-?[0-9]{1,20}", count)):
            raise PlanError(f"{entry!r} must be a model and a whole number, as in large=80.")
        if name in servers:
            raise PlanError(f"{name!r} is named twice.")
        servers[name] = int(count)
    check_servers(servers, [*servers])
    return servers


def check_servers(servers: Mapping[str, int], models: Sequence[str]) -> None:
    for name, count in servers.items():
        if name not in models:
            raise PlanError(f"{name!r} is none of the models with servers: {', '.join(models)}.")
        if type(count) is not int or not 1 <= count <= MOST_SERVERS:
            raise PlanError(f"{name!r} must have 1 to {MOST_SERVERS:,} servers, not {count!r}.")


def check_load(load: float) -> float:
    if not LEAST_LOAD <= load <= MOST_LOAD:
        raise PlanError(f"The load must be from {LEAST_LOAD} to {MOST_LOAD:g}, not {load:g}.")
    return load
