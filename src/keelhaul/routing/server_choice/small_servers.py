"""Steers long prompts past the servers that have a smaller context than their model's setting.

That happens while a rollout raises the context. What a server has said only decides where a step
is tried first, so no step fails because of what another was told.
"""

from keelhaul.routing.interface import Failure
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Run, Step

# After this long, a server may have been replaced by one with more room.
REMEMBERED_S = 60.0


def note_refusal(now: float, run: Run, failure: Failure) -> bool:
    """Whether the refusal is news about its server, and so is not counted against the step."""
    model, context = run.choice.model, failure.context_tokens
    if context is None or model.is_paid or len(model.config.servers) < 2:
        return False
    prompt = failure.prompt_tokens or _prompt_tokens(run.step, model)
    if not context <= prompt < model.config.context_tokens:
        return False
    known = model.small_servers.get(run.server)
    if known is None or now - known[1] > REMEMBERED_S:
        known = model.small_servers[run.server] = context, now
    is_news = run.started_at <= known[1] and run.server not in run.step.history.stated
    if is_news and (fit := run.step.history.fits.get(model)) is not None:
        fit.restarts = max(fit.restarts - 1, 0)
    return is_news


def with_room(now: float, step: Step, model: ModelState, servers: list[Server]) -> list[Server]:
    """Those that have not lately said that they are too small for the step's prompt."""
    small = model.small_servers = {
        url: said for url, said in model.small_servers.items() if now - said[1] <= REMEMBERED_S
    }
    prompt = _prompt_tokens(step, model)
    return [
        server for server in servers if server.url not in small or small[server.url][0] > prompt
    ]


def _prompt_tokens(step: Step, model: ModelState) -> float:
    return step.prompt_chars / model.speed.prompt_chars_per_token
