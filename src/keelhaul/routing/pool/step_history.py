"""What a step's failed attempts have shown. Most steps have none, and leave all of this empty."""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

import msgspec

from keelhaul.jobs.result import Decision
from keelhaul.routing.interface import Failure, Stem
from keelhaul.routing.pool.crashes import Loss
from keelhaul.routing.pool.limits import Fit, ServerProfile

if TYPE_CHECKING:
    from keelhaul.routing.pool.model import ModelState
    from keelhaul.routing.pool.server import Server
    from keelhaul.routing.pool.work import Run

DEFAULT_MAX_TOKENS = 8192
MAX_FAILURES = 8
# This many of them are kept for servers that are likely to work.
LAST_ATTEMPTS = 2
SHUN_S = 5.0


class Continuation(msgspec.Struct):
    """What a step goes on from. See `attempts/continuing.py`."""

    stem: Stem
    model: ModelState
    since: float
    # The servers that did not show that they would continue it.
    unable: set[Server]
    # The server that broke off, and the code and words to fail with if no other takes over.
    # Neither is known if the stem is from an earlier executor.
    left: Server | None = None
    problem: tuple[str, str] | None = None


class StepHistory(msgspec.Struct, eq=False):
    # Failures that count against the budget, and all failures, which set the back-off.
    spent: int = 0
    setbacks: int = 0
    first_setback_at: float = math.inf
    last_failure_at: float = -math.inf
    # When a server first denied it, here or on an earlier executor.
    first_denied_at: float = math.inf
    # How often its oldest request was closed for silence. Each doubles the next one's time.
    silences: int = 0
    # The server of that request, until an attempt fails in some other way.
    fell_silent_on: Server | None = None
    stop_loops: bool = True
    # Whether its last failure was of a kind that passes, such as a 500, and so worth waiting out.
    awaits_recovery: bool = False
    # The attempts that gave no usable output, for its record.
    ended: list[Decision] = []
    # The code and message to fail with if nothing else can be tried.
    problem: tuple[str, str] | None = None
    # When it first found that none of the models that it allows is configured.
    first_without_model_at: float = math.inf
    # Set once only the requests that are still open can save it.
    is_given_up: bool = False
    continuation: Continuation | None = None
    # Its background request that was preempted, whose text the driver has yet to give.
    gave_way: Run | None = None

    # Servers that failed it and until when to shun them, and those that ran or rejected it.
    avoided: dict[Server, float] = {}
    judged_by: set[Server] = set()
    # When each server last failed it in a way that counts, but may pass.
    failed_at: dict[Server, float] = {}
    # The servers that rejected it, when and how. They are to blame only if another accepts it.
    rejections: dict[Server, tuple[float, Failure]] = {}
    # The servers that cut its prompt, and when. They would do so again, and may charge for it.
    cut_at: dict[Server, float] = {}
    # The servers that sent it a Retry-After, and when that ends.
    refused_until: dict[Server, float] = {}
    # Set once a server that serves others has failed it, after which it counts against no server.
    fails_everywhere: bool = False
    # By model: how often it was rejected or its output was unusable. And models that cannot run it.
    tries: dict[ModelState, int] = {}
    barred: set[ModelState] = set()

    # The crashes of servers that it was running on, and until when it may be their cause.
    crashes: list[Loss] = []
    suspected_until: float = -math.inf
    # The servers that have lost its requests. Each of them knows whether that still stands.
    lost_on: dict[Server, Loss] = {}
    # A server that was dead already would count as one more crash, so the next must have shown life
    # after this time.
    needs_life_after: float = -math.inf
    # Until this time, an answer to a probe does not count as life.
    needs_output_until: float = -math.inf
    # Control requests have looked into its losses up to this time.
    examined_until: float = -math.inf
    # Whether they have looked all over the pool for a server that works.
    has_searched: bool = False
    # The losses that an earlier executor saw, on servers that this one cannot watch.
    lost_elsewhere: list[Loss] = []

    # By model: room that differs from the estimate.
    fits: dict[ModelState, Fit] = {}
    # By URL: the limits that servers gave in refusing it, which may only echo its own text.
    stated: dict[str, ServerProfile] = {}
    # If it has no limit of its own: a paid model's, and the least that others are asked for. It is
    # raised after an output was cut.
    default_tokens: int = DEFAULT_MAX_TOKENS
    first_full_cache_at: float = math.inf
    has_guessed_limit: bool = False

    @property
    def longest_shun_s(self) -> float:
        """How long it keeps from a server that has failed it and done no work since."""
        if self.spent >= MAX_FAILURES - LAST_ATTEMPTS:
            return math.inf
        return SHUN_S * 2.0 ** max(self.spent - 1, 0)
