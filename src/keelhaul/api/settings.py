"""Replacing the cluster's settings, for `keelhaul apply`."""

from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.parsing import decode_body
from keelhaul.api.service import WantedSettings
from keelhaul.api.shapes import SettingsVersion
from keelhaul.api.submitting import all_rounds


async def read(call: Call) -> web.Response:
    settings = call.service.settings.committed
    assert settings is not None
    return replies.json(SettingsVersion(settings.version, settings.salt.hex()))


async def apply(call: Call) -> web.Response:
    wanted = decode_body(await call.body(), WantedSettings)
    async with all_rounds(call.taken_s):
        await call.service.settings.apply(wanted)
    return await read(call)
