"""A mock S3 server, in a process of its own.

Each object is a file in `now`, so that it can be searched. `first` has it as it was created.
"""

import asyncio
import hashlib
import json
import random
import re
import sys
from pathlib import Path
from urllib.parse import quote, unquote

import uvloop
from aiohttp import web

PORT = 9100
NAME = "jobs"
MODIFIED = {"Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
FLAKY_SHARE = 0.5
FAR_S = 0.03  # About what a hosted bucket takes to answer.


class Bucket:
    def __init__(self, folder: Path, seed: int) -> None:
        self.folder, self.first, self.rng = folder / "now", folder / "first", random.Random(seed)
        self.state, self.awake = "revive", asyncio.Event()
        self.awake.set()
        self.folder.mkdir(parents=True)
        self.first.mkdir()

    def obey(self, action: str) -> None:
        self.state = action
        self.awake.clear() if action == "hang" else self.awake.set()

    async def handle(self, request: web.BaseRequest) -> web.Response:
        """A request that hangs, or that falters and gets an error, takes effect later."""
        body = await request.content.read()
        await asyncio.sleep(FAR_S if self.state == "far" else 0)
        await self.awake.wait()
        if self.state == "refuse":
            return error(403, "AccessDenied")
        if self.state == "falter" and self.rng.random() < FLAKY_SHARE:
            delay_s = self.rng.choice([0, 0, 3, 12])
            asyncio.get_running_loop().call_later(delay_s, self.answer, request, body)
            return error(500, "InternalError")
        return self.answer(request, body)

    def answer(self, request: web.BaseRequest, body: bytes) -> web.Response:
        if "list-type" in request.query:
            return self.listing(request.query.get("prefix", ""))
        if "delete" in request.query:
            return self.delete(re.findall("<Key>(.*?)</Key>", body.decode()))
        path = self.path(request.path.removeprefix(f"/{NAME}/"))
        content = path.read_bytes() if path.exists() else None
        if content is None and (request.method == "GET" or "If-Match" in request.headers):
            return error(404, "NoSuchKey")
        if request.method == "GET":
            return read(request, content or b"")
        if content is not None and request.headers.get("If-Match") != version(content):
            return error(412, "PreconditionFailed")
        (draft := self.folder.with_suffix(".new")).write_bytes(body)
        if not (self.first / path.name).exists():
            (self.first / path.name).hardlink_to(draft)
        draft.replace(path)
        return web.Response(headers={"ETag": version(body)})

    def path(self, name: str) -> Path:
        return self.folder / quote(name, safe="")

    def listing(self, prefix: str) -> web.Response:
        items = [
            f"<Contents><Key>{name}</Key><Size>{self.path(name).stat().st_size}</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for name in sorted(unquote(path.name) for path in self.folder.iterdir())
            if name.startswith(prefix)
        ]
        return web.Response(text=f"<ListBucketResult>{''.join(items)}</ListBucketResult>")

    def delete(self, names: list[str]) -> web.Response:
        for name in names:
            self.path(name).unlink(missing_ok=True)
        items = [f"<Deleted><Key>{name}</Key></Deleted>" for name in names]
        return web.Response(text=f"<DeleteResult>{''.join(items)}</DeleteResult>")


def read(request: web.BaseRequest, content: bytes) -> web.Response:
    headers = {"ETag": version(content), **MODIFIED}
    if "Range" not in request.headers:
        return web.Response(body=content, headers=headers)
    start, end, _ = request.http_range.indices(len(content))
    headers["Content-Range"] = f"bytes {start}-{end - 1}/{len(content)}"
    return web.Response(status=206, body=content[start:end], headers=headers)


def version(content: bytes) -> str:
    return f'"{hashlib.sha256(content).hexdigest()[:32]}"'


def error(status: int, code: str) -> web.Response:
    return web.Response(status=status, text=f"<Error><Code>{code}</Code></Error>")


async def main() -> None:
    """Obeys a line of JSON at a time: hang, refuse, falter, far or revive."""
    settings = json.loads(sys.argv[1])
    bucket = Bucket(Path(settings["folder"]), settings["seed"])
    server = web.Server(bucket.handle, access_log=None)
    await asyncio.get_running_loop().create_server(server, settings["host"], PORT)
    print("ready", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        bucket.obey(json.loads(line)[0])
        print("done", flush=True)


if __name__ == "__main__":
    uvloop.run(main())
