"""What a step's failures have shown, in a form that goes with their count to its next executor.

Without it, that executor would spend the attempts that are left on finding the same things out.
"""

import math
import zlib

import msgspec
from msgspec.structs import replace

from keelhaul.routing.pool.crashes import Loss
from keelhaul.routing.pool.limits import Fit
from keelhaul.routing.pool.work import Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState


class _Memo(msgspec.Struct, array_like=True):
    tokens: float
    default_tokens: int
    has_guessed_limit: bool
    stop_loops: bool
    # By model's name.
    barred: list[str]
    tries: dict[str, int]
    fits: dict[str, tuple[int, int, float, int, bool, int]]
    # By a hash of the server's URL, which may hold a key: whether it is shunned for good, and
    # whether it has judged the step.
    failed_on: dict[int, tuple[bool, bool]]
    # From its job's acceptance, since executors have their own clocks.
    first_denied_s: float = math.inf
    # The lasting losses, on that same clock, each with the hash of its server's URL or else 0.
    losses: list[tuple[int, Loss]] = []
    first_without_model_s: float = math.inf


def write(now: float, step: Step) -> bytes:
    history, accepted_at = step.history, step.job.task.accepted_at
    losses = [(0, loss) for loss in history.lost_elsewhere] + [
        (zlib.crc32(server.url.encode()), loss)
        for server, loss in history.lost_on.items()
        if loss.is_lasting and server.lost.get(step) is loss
    ]
    memo = _Memo(
        step.tokens,
        history.default_tokens,
        history.has_guessed_limit,
        history.stop_loops,
        sorted([model.name for model in history.barred]),
        {model.name: tries for model, tries in history.tries.items()},
        {
            model.name: (
                f.room,
                f.cut_tokens,
                f.refused_tokens,
                f.refusals,
                f.is_guessed,
                f.restarts,
            )
            for model, f in history.fits.items()
        },
        {
            zlib.crc32(server.url.encode()): (until == math.inf, server in history.judged_by)
            for server, until in history.avoided.items()
        },
        history.first_denied_at - accepted_at,
        [
            (url, replace(loss, at=loss.at - accepted_at))
            for url, loss in losses
            if loss.stands(now)
        ],
        history.first_without_model_at - accepted_at,
    )
    return msgspec.msgpack.encode(memo)


def recall(state: RouterState, now: float, step: Step, written: bytes) -> None:
    try:
        memo = msgspec.msgpack.decode(written, type=_Memo)
    except msgspec.DecodeError:
        return
    step.history.first_without_model_at = step.job.task.accepted_at + memo.first_without_model_s
    allowed = fitting.allowed_models(step, state.models)
    if all(model.name in memo.barred for model in allowed):
        # It had an output, which is lost, or the models have changed.
        return
    history = step.history
    history.default_tokens, history.stop_loops = memo.default_tokens, memo.stop_loops
    history.has_guessed_limit, step.tokens = memo.has_guessed_limit, max(step.tokens, memo.tokens)
    history.first_denied_at = step.job.task.accepted_at + memo.first_denied_s
    servers = {zlib.crc32(url.encode()): s for url, s in state.servers.items() if memo.losses}
    for url, loss in memo.losses:
        loss.at += step.job.task.accepted_at
        if (host := servers.get(url)) is None:
            history.lost_elsewhere.append(loss)
        else:
            # Its request there is gone, so it must be allowed to ask that server again.
            loss.is_confirmed = loss.was_working = True
            host.lost[step] = history.lost_on[host] = loss
    for model in allowed:
        if model.name in memo.barred:
            history.barred.add(model)
        if model.name in memo.tries:
            history.tries[model] = memo.tries[model.name]
        if model.name in memo.fits:
            room, cut, refused, refusals, is_guessed, restarts = memo.fits[model.name]
            history.fits[model] = Fit(room, cut, refused, refusals, [], is_guessed, restarts)
        for server in model.servers if memo.failed_on else ():
            if (seen := memo.failed_on.get(zlib.crc32(server.url.encode()))) is not None:
                is_shunned, has_judged = seen
                history.avoided[server] = math.inf if is_shunned else now
                history.first_setback_at = now
                if has_judged:
                    history.judged_by.add(server)
