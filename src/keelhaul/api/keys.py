"""Issuing, listing and deleting tenants' keys."""

import secrets
from collections.abc import Callable

import msgspec
from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.parsing import decode_body
from keelhaul.api.shapes import KeyList, ListedKey, NewKey, WantedKey
from keelhaul.api.submitting import all_rounds
from keelhaul.config.error import ConfigError
from keelhaul.jobs.problem import Problem, conflict, in_doubt
from keelhaul.settings.issuing import issued, revoked
from keelhaul.settings.keys import ISSUED_PREFIX, digest_of
from keelhaul.settings.schema import IssuedKey, Settings


async def issue(call: Call) -> web.Response:
    salt = _settings(call).salt
    tenant = decode_body(await call.body(), WantedKey).tenant
    new = NewKey(f"key-{secrets.token_hex(8)}", ISSUED_PREFIX + secrets.token_urlsafe(32), tenant)
    key = IssuedKey(new.id, digest_of(new.token, salt), tenant)
    await _commit(call, lambda settings: issued(settings, key))
    return replies.encoded(msgspec.json.encode(new), 201)


async def list_issued(call: Call) -> web.Response:
    await _refresh(call)
    keys = _settings(call).issued_keys
    return replies.json(KeyList([ListedKey(key.id, key.tenant, key.suspended) for key in keys]))


async def delete(call: Call) -> web.Response:
    await _refresh(call)
    _settings(call)
    was_there = False

    def change(settings: Settings) -> Settings:
        nonlocal was_there
        changed = revoked(settings, call.id)
        was_there |= changed is not settings
        return changed

    await _commit(call, change)
    if not was_there:
        raise Problem(404, "not_found", "There is no such key.")
    return web.Response(status=204)


def _settings(call: Call) -> Settings:
    settings = call.service.settings.committed
    if settings is None or not settings.entries.keys:
        raise conflict(
            "This cluster has no keys. First add `cluster.secret` and an operator's key, which is "
            "a [[keys]] entry with no tenant, to every node's file, and restart all nodes together."
        )
    return settings


async def _refresh(call: Call) -> None:
    """Committing nothing brings this process's copy up to date."""
    await _commit(call, lambda settings: settings)


async def _commit(call: Call, change: Callable[[Settings], Settings]) -> None:
    try:
        async with all_rounds(call.taken_s):
            await call.service.settings.change(change)
    except ConfigError as error:
        raise conflict(str(error)) from None
    except Problem as problem:
        raise in_doubt(problem) if problem.status >= 500 else problem from None
