"""Tell other routers which model id each server gives, so that a fail-over does not forget it."""

import math
from collections.abc import Sequence

from keelhaul.routing.pool.model import ModelState

# The ids are sent again this often, because a message may be lost, and a new router has missed
# earlier ones.
REPEAT_S = 3.0

# By model and URL: the first id and the accepted one, which are None again after a reload.
Ids = dict[str, dict[str, tuple[str | None, str | None]]]


class ModelIds:
    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        self._told: Ids = {}
        self._told_at = -math.inf

    def share(self, now: float) -> Ids:
        """Those of the servers held here, if they have changed or are due to be repeated."""
        ids: Ids = {}
        for model in self._models:
            profiles = {server.url: model.profiles[server.url] for server in model.servers}
            if model.name in self._told or any(p.first_id for p in profiles.values()):
                ids[model.name] = {url: (p.first_id, p.accepted_id) for url, p in profiles.items()}
        if ids == self._told and now - self._told_at < REPEAT_S:
            return {}
        self._told, self._told_at = ids, now
        return ids

    def absorb(self, ids: Ids) -> None:
        """Ids of servers held here are ignored, or another router could undo a reload here."""
        for model in self._models:
            if told := ids.get(model.name):
                for url in told.keys() - {server.url for server in model.servers}:
                    profile = model.profiles[url]
                    profile.first_id, profile.accepted_id = told[url]
                    profile.latest_id = None
