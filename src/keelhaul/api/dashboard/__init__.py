"""The operator's page. It is static: its script asks the API for every figure."""

import functools
from importlib import resources

from aiohttp import web

from keelhaul.api.call import Call

FILES = {
    "/": ("index.html", "text/html"),
    "/assets/style.css": ("style.css", "text/css"),
    "/assets/icon.svg": ("icon.svg", "image/svg+xml"),
    **{
        f"/assets/{script}.js": (f"{script}.js", "text/javascript")
        for script in (
            "main",
            "address",
            "ask",
            "elements",
            "history",
            "chart",
            "cluster",
            "list",
            "job",
            "timing",
            "report",
            "plan",
        )
    },
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


async def serve(call: Call) -> web.Response:
    name, media = FILES[call.http.path]
    return web.Response(body=_read(name), content_type=media, charset="utf-8", headers=_HEADERS)


@functools.cache
def _read(name: str) -> bytes:
    return resources.files(__name__).joinpath(name).read_bytes()
