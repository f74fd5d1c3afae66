"""The servers that have been found to leave tools out of their prompts."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from keelhaul.routing.pool.model import ModelState
    from keelhaul.routing.pool.server import Server

# After this long a step may try them again, since their templates may have been mended. If not, it
# is turned back before anything is sent.
_KEPT_S = 30.0


class BlindServers:
    def __init__(self) -> None:
        self.urls: set[str] = set()
        # The names of the models that have no other server here, and whether any model has both.
        self.models: set[str] = set()
        self.is_any_model_mixed = False
        self._until = math.inf
        # As `models` was when it was last forgotten.
        self._suspects: set[str] = set()

    def add(self, now: float, server: Server) -> None:
        """Call `review` next."""
        self._until = min(self._until, now + _KEPT_S)
        is_as_before = server.model.name in self._suspects
        self.urls.update(server.model.config.servers if is_as_before else [server.url])

    def review(self, now: float, models: Sequence[ModelState]) -> bool:
        """Call as servers' slots move. True if the models that see tools have changed."""
        if not self.urls:
            return False
        before = self.models
        if now >= self._until:
            self.urls, self._until, self._suspects = set(), math.inf, before
        self.models, self.is_any_model_mixed = set(), False
        for model in models:
            held = [server for server in model.servers if server.slots] or model.servers
            verdicts = {server.url in self.urls for server in held}
            if verdicts == {True}:
                self.models.add(model.name)
            self.is_any_model_mixed |= len(verdicts) > 1
        return self.models != before
