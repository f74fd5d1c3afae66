"""Who is asking: keys, tenants, and the guard that stands in for keys on loopback."""

import functools
import re

from aiohttp import web

from keelhaul.api.service import SettingsAccess
from keelhaul.config.rules import is_loopback
from keelhaul.jobs.problem import Problem
from keelhaul.settings.keys import ISSUED_PREFIX, Keyring
from keelhaul.settings.schema import IssuedKey

_STATUS_PATHS = ("/v1/status", "/v1/cluster", "/metrics")
_AUTHORITY = re.compile(r"(?:\[([0-9a-f:.]+)\]|([0-9a-z.]+))(?::[0-9]+)?")


def tenant_of(request: web.BaseRequest, keyring: Keyring) -> str | None:
    """The caller's tenant, or None for an operator. Without keys, everyone is one."""
    if not keyring:
        return None
    if (key := keyring.find(_token(request))) is None:
        raise Problem(401, "unauthorized", "This key is not known.")
    if isinstance(key, IssuedKey) and key.suspended:
        detail = "This key is suspended since a recovery, until an operator runs `keelhaul apply`."
        raise Problem(401, "unauthorized", detail)
    return key.tenant


async def identify(request: web.BaseRequest, settings: SettingsAccess) -> str | None:
    """As `tenant_of`, by keys that are current."""
    try:
        if not settings.is_current:
            await _confirm_keys(request, settings)
        return tenant_of(request, settings.keyring)
    except Problem as problem:
        if problem.status != 401 or not _token(request).startswith(ISSUED_PREFIX):
            raise
    # Another process may have issued the key a moment ago.
    await settings.catch_up()
    await settings.confirm()
    return tenant_of(request, settings.keyring)


async def _confirm_keys(request: web.BaseRequest, settings: SettingsAccess) -> None:
    """For when the settings are not known to be current, so that any key may have been removed."""
    if settings.keyring:
        _token(request)
    if request.path not in _STATUS_PATHS:
        await settings.confirm()
    elif settings.keyring:
        # An operator needs the status most when the majority is gone.
        await settings.seek_majority()
        if tenant_of(request, settings.keyring) is not None:
            await settings.confirm()
    if not settings.keyring:
        guard_keyless(request)


def _token(request: web.BaseRequest) -> str:
    # Anthropic's clients send it so.
    if "Authorization" not in request.headers and (key := request.headers.get("x-api-key")):
        return key.strip()
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise Problem(401, "unauthorized", 'Send a key as "Authorization: Bearer TOKEN".')
    return token.strip()


def acting_for(own: str | None, named: str | None) -> str | None:
    """The tenant that a request is about, given the key's and the one it names."""
    if own is None:
        return named
    if named is not None and named != own:
        raise Problem(403, "forbidden", f"This key acts only for `tenant` {own!r}.")
    return own


def guard_keyless(request: web.BaseRequest) -> None:
    """Keep web pages away from a cluster that has no keys, by any name that they give it."""
    host = request.headers.get("Host")
    if host is not None and not _names_loopback(host):
        raise Problem(403, "forbidden", "This cluster has no keys, so Host must be loopback.")
    origin = request.headers.get("Origin")
    if origin is not None and origin.lower() != f"{request.scheme}://{host}".lower():
        raise Problem(403, "forbidden", "This cluster has no keys, so it refuses a foreign Origin.")


@functools.lru_cache(maxsize=64)
def _names_loopback(authority: str) -> bool:
    match = _AUTHORITY.fullmatch(authority.lower())
    return match is not None and is_loopback(match[1] or match[2])
