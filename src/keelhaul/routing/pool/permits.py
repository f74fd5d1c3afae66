"""The one place where a router learns which models may see a step's text."""

from collections.abc import Sequence

from keelhaul.config.catalogue import catalogue_of
from keelhaul.config.permitted import accepted_with, permitted_ranks, tried_models
from keelhaul.config.schema import Model, TenantModels, with_adapters_filled_in
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
from keelhaul.routing.pool.blind_servers import BlindServers


class Permits:
    def __init__(self) -> None:
        # With the adapters.
        self.models: Sequence[Model] = ()
        self._known = catalogue_of(self.models)
        self.tenants: TenantModels = {}
        self.blind = BlindServers()
        self.has_adapters = self.has_listed_only = self._has_toolless = False

    def configure(self, models: Sequence[Model]) -> None:
        self.models = tuple(with_adapters_filled_in(models))
        self._known = catalogue_of(self.models)
        self.has_adapters = any(model.base for model in models)
        self.has_listed_only = any(model.listed_only and not model.base for model in models)
        self._has_toolless = any(model.tools is False for model in models)

    def is_current(self, model: Model) -> bool:
        """Whole models are compared, so that a changed key or price counts like a changed id."""
        rank = self._known.rank_by_name.get(model.name)
        return rank is not None and self.models[rank] == model

    def is_free(self, request: JobRequest, index: int) -> bool:
        """Whether the step may use every model that has servers of its own, as most may."""
        return not (
            self.has_listed_only
            or request.steps[index].is_restricted
            or request.sends_images(request.steps[index])
            or (request.tenant or DEFAULT_TENANT) in self.tenants
            or ((self._has_toolless or self.blind.models) and request.steps[index].needs_tools)
        )

    def of(self, request: JobRequest, index: int) -> list[Model]:
        own = self.but_for_tools(request, index)
        return list(filter(self._sees_tools, own)) if request.steps[index].needs_tools else own

    def but_for_tools(self, request: JobRequest, index: int) -> list[Model]:
        listed = self.tenants.get(request.tenant or DEFAULT_TENANT)
        own = self.for_any_tenant(request, index)
        return own if listed is None else [model for model in own if model.name in listed]

    def for_any_tenant(self, request: JobRequest, index: int) -> list[Model]:
        split = request.trial.split if request.trial else {}
        tried = tried_models(request, [name for name in split if split[name]], self.models)
        step, then = request.steps[index], accepted_with(request, index)
        own = [self.models[rank] for rank in permitted_ranks(step, self.models, then, tried=tried)]
        return [model for model in own if model.takes_images] if request.sends_images(step) else own

    def _sees_tools(self, model: Model) -> bool:
        is_blind = (model.base or model.name) in self.blind.models
        return not is_blind if model.tools is None else model.tools
