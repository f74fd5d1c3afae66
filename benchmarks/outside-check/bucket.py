"""The few S3 requests that a cluster makes, served from memory, so that objects can be examined."""

import hashlib
import re
from xml.sax.saxutils import escape

from aiohttp import web

MODIFIED = "Mon, 01 Jan 2024 00:00:00 GMT"


def tag_of(content):
    return f'"{hashlib.sha1(content).hexdigest()}"'


class Bucket:
    def __init__(self):
        self.objects, self.is_down = {}, False

    async def start(self, port):
        app = web.Application(client_max_size=256 << 20)
        app.router.add_route("*", "/jobs{key:.*}", self.answer)
        self.runner = web.AppRunner(app, shutdown_timeout=0)
        await self.runner.setup()
        await web.TCPSite(self.runner, "127.0.0.1", port).start()

    def row_bytes(self):
        """Rows are encrypted, but an erased one is zeros. So this counts the text that is left."""
        parts = [part for key, part in self.objects.items() if re.search(r"uploads/.*/\d+$", key)]
        return sum(len(part) - part.count(0) for part in parts)

    async def answer(self, request):
        key, body = request.match_info["key"].lstrip("/"), await request.read()
        if self.is_down:
            return web.Response(status=503)
        if not key:
            return self.delete(body.decode()) if request.method == "POST" else self.list(request)
        old = self.objects.get(key)
        if request.method == "DELETE":
            self.objects.pop(key, None)
            return web.Response(status=204)
        if old is None and (request.method != "PUT" or "If-Match" in request.headers):
            return web.Response(status=404)
        if old is not None and (
            request.headers.get("If-None-Match") == "*"
            or request.headers.get("If-Match", tag_of(old)) != tag_of(old)
        ):
            return web.Response(status=412)
        if request.method == "PUT":
            self.objects[key] = body
            return web.Response(headers={"ETag": tag_of(body)})
        headers = {"ETag": tag_of(old), "Last-Modified": MODIFIED}
        if "Range" not in request.headers:
            return web.Response(body=old, headers=headers)
        start, stop, _ = request.http_range.indices(len(old))
        if start >= stop:
            return web.Response(status=416)
        headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(old)}"
        return web.Response(status=206, body=old[start:stop], headers=headers)

    def delete(self, body):
        keys = re.findall("<Key>(.*?)</Key>", body)
        for key in keys:
            self.objects.pop(key, None)
        done = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return web.Response(text=f"<DeleteResult>{done}</DeleteResult>")

    def list(self, request):
        prefix, entries = request.query.get("prefix", ""), {}
        for key, content in sorted(self.objects.items()):
            if not key.startswith(prefix) or key <= request.query.get("start-after", ""):
                continue
            if "delimiter" in request.query and "/" in key[len(prefix) :]:
                folder = escape(key[: key.index("/", len(prefix)) + 1])
                entries[folder] = f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>"
            else:
                entries[key] = (
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(content)}</Size>"
                    f"<LastModified>2024-01-01T00:00:00Z</LastModified>"
                    f"<ETag>{tag_of(content)}</ETag></Contents>"
                )
        listed = "".join(sorted(entries.values()))
        return web.Response(text=f"<ListBucketResult>{listed}</ListBucketResult>")
