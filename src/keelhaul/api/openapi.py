"""The OpenAPI description, derived from the route table and the types that the handlers use."""

from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from keelhaul.api import limits
from keelhaul.api.narration import CURSOR
from keelhaul.api.route import Route
from keelhaul.api.session_headers import SECONDS, TAG_LIST
from keelhaul.api.shapes import NamedTagQuery, ProblemDetails
from keelhaul.jobs.request import MAX_LABEL_CHARS
from keelhaul.jobs.sampling import STANDARD_OPTIONS

_Json = dict[str, Any]
_MEANINGS = {
    200: "Done.",
    201: "Created.",
    202: "Saved on a majority of nodes.",
    204: "Done.",
    304: "The job is as it was in the reply with this ETag. A wait is never answered so.",
    400: "The request is malformed, or a chat's job failed because of it. See `detail`.",
    401: "The key is missing or unknown.",
    403: "The key may not do this, or a keyless cluster was asked from a web page.",
    404: "No such thing exists for this key.",
    408: "The body arrived too slowly.",
    409: "The job is not in a state that allows this.",
    412: "`key_ended`: this key's job was deleted. To start another, send `follows` back.",
    413: "The body passes a limit.",
    415: "The body is compressed.",
    422: "A field is wrong (`invalid_request`), or the key came with another body (`key_reused`).",
    428: "`bound_required`: nothing was changed. Repeat the request with `through`.",
    429: "`busy` or `quota_exceeded`: this tenant is over its share or quota. Nothing was created.",
    502: "The job failed. `code` is the job's.",
    503: "`busy` or `unavailable`. This request did nothing.",
    504: "`outcome_unknown`: repeat the request, with the same key if it has one.",
}
_LABEL = {"type": "string", "minLength": 1, "maxLength": MAX_LABEL_CHARS}
_HEADERS = {
    "Idempotency-Key": {"type": "string", "minLength": 1, "maxLength": limits.KEY_CHARS},
    "Keelhaul-Follows": {"type": "string", "pattern": "^[0-9]{1,15}$"},
    "Keelhaul-Resume": {"type": "string", "pattern": CURSOR},
    "Keelhaul-Session": _LABEL,
    "Keelhaul-Deadline": {"type": "string", "pattern": SECONDS},
    "Keelhaul-Workflow": _LABEL,
    "Keelhaul-Step": _LABEL,
    "Keelhaul-Tags": {"type": "string", "pattern": TAG_LIST},
    "If-None-Match": {"type": "string"},
    "Last-Event-ID": {"type": "string", "pattern": "^[0-9]{0,18}$"},
}


def describe(routes: Sequence[Route]) -> _Json:
    routes = [route for route in routes if route.summary]
    types = [ProblemDetails, *(t for r in routes for t in (r.body, r.reply, r.error) if t)]
    references, components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    schemas = dict(zip(types, references, strict=True))
    _amend(components)
    paths: _Json = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "keelhaul", "version": version("keelhaul")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"key": {"type": "http", "scheme": "bearer"}},
        },
    }


def _amend(components: _Json) -> None:
    """Add the rules that the types alone do not express."""
    job = components["JobBody"]
    job["description"] = "A job. `steps` may be left out if `workflow` names a configured one."
    job["examples"] = [{"input": "Why?", "steps": [{"kind": "solve", "instruction": "Answer."}]}]
    job["allOf"] = [
        {"anyOf": [{"required": [name]} for name in either]}
        for either in (("input", "messages"), ("steps", "workflow"))
    ]
    del job["properties"]["steps"]["default"]
    options = components["ChatRequest"]["properties"]
    options |= {name: {} for name in sorted(STANDARD_OPTIONS - options.keys())}


def _operation(route: Route, schemas: dict[Any, _Json]) -> _Json:
    module = route.handler.__module__.rpartition(".")[2]
    variant = "_by_query" if route.query is NamedTagQuery else ""
    operation = {
        "operationId": f"{module}_{route.handler.__name__}{variant}",
        "summary": route.summary,
        "security": [] if route.audience == "anyone" else [{"key": []}],
        "parameters": _parameters(route),
        "responses": _responses(route, schemas),
    }
    if route.body is not None:
        content = {route.body_media: {"schema": schemas[route.body]}}
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def _parameters(route: Route) -> list[_Json]:
    found: list[_Json] = [
        {"name": name, "in": "header", "schema": _HEADERS[name]} for name in route.headers
    ]
    if "{id}" in route.path:
        text = {"type": "string", "minLength": 1}
        found.append({"name": "id", "in": "path", "required": True, "schema": text})
    for field in msgspec.structs.fields(route.query) if route.query else ():
        schema = msgspec.json.schema(field.type)
        required = {"required": True} if field.required else {}
        found.append({"name": field.name, "in": "query", "schema": schema, **required})
    return found


def _responses(route: Route, schemas: dict[Any, _Json]) -> _Json:
    success: _Json = {}
    if route.reply is not None:
        success["application/json"] = {"schema": schemas[route.reply]}
    if route.media is not None:
        success[route.media] = {}
    problem = {"application/problem+json": {"schema": schemas[ProblemDetails]}}
    if route.error is not None:
        problem = {"application/json": {"schema": schemas[route.error]}}
    refusals = {400, 403, 503, *route.refusals}
    refusals.update(() if route.audience == "anyone" else (401,))
    refusals.update((404,) if "{id}" in route.path else ())
    refusals.update((408, 413, 415, 422) if route.body else ())
    responses: _Json = {}
    for status in (*route.successes, *sorted(refusals)):
        response: _Json = {"description": _MEANINGS[status]}
        if status != 304 and (content := problem if status >= 400 else success):
            response["content"] = content
        if status in (429, 503):
            seconds = {"type": "integer", "minimum": 1}
            response["headers"] = {"Retry-After": {"required": True, "schema": seconds}}
        responses[str(status)] = response
    return responses
