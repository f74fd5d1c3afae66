"""What replies have shown of a server's limits, and of the room that a step needs."""

import math
from dataclasses import dataclass, field


@dataclass(slots=True, eq=False)
class ServerProfile:
    """What one server's replies have shown. It is forgotten at a reload."""

    # The limits that it has shown. They may be out of date, so no step is failed because of these
    # alone.
    context_tokens: float = math.inf
    most_output_tokens: float = math.inf
    # Whether `most_output_tokens` is only a guess. It is not once this server has refused one step
    # more and then taken that much.
    is_guess: bool = False
    # When its cache was last full while it ran several requests.
    crowded_at: float = -math.inf

    def room(self, prompt_tokens: float) -> float:
        return min(self.context_tokens - prompt_tokens, self.most_output_tokens)


@dataclass(slots=True, eq=False)
class Fit:
    """One step's search for a `max_tokens` that a model takes, and that does not cut the output."""

    # The most to ask for next.
    room: int
    # The longest output that was cut, and the least `max_tokens` that was refused.
    cut_tokens: int = 0
    refused_tokens: float = math.inf
    refusals: int = 0
    # Servers that refused it without saying what their limit is.
    unexplained: list[ServerProfile] = field(default_factory=list)
    # Whether the refusals did not even say that the request was too large.
    is_guessed: bool = False
    # How often the search began again because a server had less room than the settings say.
    restarts: int = 0
    # The URL of a server that can show whether the guess is right, as it took that or refused more.
    taker: str | None = None
