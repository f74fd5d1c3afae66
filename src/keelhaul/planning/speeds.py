"""How long each model takes over a request, and how much longer on a fuller server."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from keelhaul.planning.traces import PartTrace, PoolModel

# Until requests show otherwise: the part of a token's time that filling an empty server adds.
_CROWDING = 0.3
# The weight of that belief, beside 1 for each request.
_CROWDING_WEIGHT = 0.3
_LEAST_REQUESTS = 10
# A request whose time is further than this share from the fit counts for less.
_USUAL_ERROR = 0.1


class Speed(NamedTuple):
    fixed_s: float
    prompt_token_s: float
    token_s: float
    # What a full server adds to `token_s`.
    crowding_s: float

    def prefill_s(self, part: PartTrace) -> float:
        return self.fixed_s + self.prompt_token_s * part.uncached_tokens


def fit_speed(model: PoolModel, parts: Sequence[PartTrace], parts_per_s: float) -> Speed:
    outputs = [output for part in parts for output in part.outputs if output.model == model.name]
    busy_s = sum(output.seconds for output in outputs)
    # A record counts only its own executor's requests, and others may share the server.
    mean_batch = busy_s / len(parts) * parts_per_s / max(model.mean_servers, 1.0)
    own_batch = sum(output.seconds * output.batch_size for output in outputs) / max(busy_s, 1e-9)
    others = max(mean_batch - own_batch, 0.0)
    rows = [
        (part.uncached_tokens, part.output_tokens, output.batch_size + others, output.seconds)
        for part in parts
        if part.outputs and (output := part.outputs[part.committed]).model == model.name
    ]
    if len(rows) < _LEAST_REQUESTS:
        # The router's predictions rest on its side requests too.
        rows += [
            (part.uncached_tokens, option.tokens, 1.0, option.seconds)
            for part in parts
            if (option := part.options.get(model.name)) and option.seconds
        ]
    return _fit(np.array(rows), model.slots) if rows else Speed(1.0, 0.0, 1.0, 0.0)


def _fit(rows: np.ndarray, slots: int) -> Speed:
    """Least squares of the relative error, with no negative term."""
    prompts, tokens, batches, seconds = rows.T
    seconds = np.maximum(seconds, 0.001)
    terms = np.stack([np.ones(len(rows)), prompts, tokens, tokens * batches / slots], axis=1)
    token_s = seconds.sum() / max(tokens.sum(), 1.0)
    # The faint first two settle it in favour of the tokens, if all requests were of one size.
    belief = np.diag([0.01 / seconds.mean(), 0.01 * prompts.mean() / seconds.mean(), 0.0, 0.0])
    belief[3, 3] = _CROWDING_WEIGHT / token_s
    believed = [0.0, 0.0, 0.0, _CROWDING_WEIGHT * _CROWDING]
    is_used, weights = np.ones(4, bool), 1 / seconds
    for _ in range(6):
        matrix = np.vstack([terms * weights[:, None], belief]) * is_used
        fitted = np.linalg.lstsq(matrix, np.append(seconds * weights, believed))[0]
        is_used &= fitted >= 0
        fitted *= is_used
        expected = np.maximum(terms @ fitted, 0.001)
        errors = np.maximum(abs(seconds / expected - 1), _USUAL_ERROR)
        weights = np.sqrt(_USUAL_ERROR / errors) / expected
    # Slow outliers take up slots all the same.
    return Speed(*(fitted * seconds.sum() / expected.sum()).tolist())
