"""Requests to the cluster. Each is written to the record, with what came back."""

import asyncio
import collections
import itertools
import json
import time

import aiohttp
import toy
from cluster import key_of
from protocols import PROTOCOLS, Answer

NO_REPLY = aiohttp.ClientError, TimeoutError
# These say that a request should be repeated. None stands for no reply.
PASSING = None, 429, 500, 503, 504


def request_texts(request):
    texts = [request.get("input") or ""]
    for message in request.get("messages") or ():
        texts.append(json.dumps(message.get("content")))
        texts += [call["function"]["arguments"] for call in message.get("tool_calls") or ()]
    return texts


def summary(job):
    steps = [
        {
            "text": step["output"],
            "arguments": "".join(c["function"]["arguments"] for c in step.get("tool_calls") or ()),
            "joined": "stem_chars" in json.dumps(step.get("routing")),
        }
        for step in job["steps"]
        if step["status"] == "completed"
    ]
    fields = {"version": job["version"], "state": job["status"], "error": job["error"]}
    fields |= {"correct": job["correct"], "is_late": "late_s" in job and not job["error"]}
    fields |= {name: job.get(name) for name in ("session", "deadline_s", "created_at")}
    if "request" in job:
        fields["input"] = toy.digest(*request_texts(job["request"]))
    return {"steps": steps, **fields}


class Clients:
    def __init__(self, cluster, record, random):
        self.cluster, self.record, self.random = cluster, record, random
        self.tagged = collections.defaultdict(set)
        connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=20)
        self.http = aiohttp.ClientSession(connector=connector, read_bufsize=1 << 22)

    def open(self, machine, tenant, method, path, body, headers, patience_s):
        headers = {"Authorization": f"Bearer {key_of(tenant)}", **(headers or {})}
        url, timeout = self.cluster.url(machine) + path, aiohttp.ClientTimeout(patience_s)
        return self.http.request(method, url, json=body, headers=headers, timeout=timeout)

    def drops_now(self):
        return self.random.random() < self.cluster.options.drops

    def any_machine(self):
        return self.random.choice(self.cluster.machines)

    async def once(self, tenant, method, path, body=None, headers=None, machine=None):
        """Gives the reply's body, and the fields that describe the exchange."""
        about = {"machine": machine or self.any_machine(), "tenant": tenant, "began": time.time()}
        try:
            async with self.open(
                about["machine"], tenant, method, path, body, headers, 25
            ) as reply:
                status, content = reply.status, json.loads(await reply.read() or "{}")
        except NO_REPLY:
            status, content = None, {}
        about |= {"status": status, "code": content.get("code"), "detail": content.get("detail")}
        self.record("request", method=method, path=path, **about)
        return content, about

    async def surely(self, tenant, method, path, body=None, headers=None, machine=None):
        for _ in range(120):
            content, about = await self.once(tenant, method, path, body, headers, machine)
            if about["status"] not in PASSING:
                break
            await asyncio.sleep(0.5)
        return content, about

    async def read(self, tenant, job, query="", *, ask=None, machine=None, **notes):
        content, about = await (ask or self.surely)(
            tenant, "GET", f"/v1/jobs/{job}{query}", machine=machine
        )
        fields = summary(content) if about["status"] == 200 else {}
        self.record("read", job=job, **about, **fields, **notes)
        return content if fields else None

    async def chat(self, call, body, headers, hang_up_s=None):
        """One try of a call. Gives its answer so far, and the HTTP status."""
        protocol, answer, status = PROTOCOLS[call["protocol"]], Answer(), None
        machine, began, heard = self.any_machine(), time.time(), []
        request = "POST", protocol.path, body, headers, hang_up_s or 180
        try:
            async with self.open(machine, call["tenant"], *request) as reply:
                status = reply.status
                if status != 200:
                    answer.error = await reply.text()
                elif not body.get("stream"):
                    protocol.read(answer, await reply.json())
                else:
                    async for line in reply.content:
                        if line.startswith(b"data: {") and line.endswith(b"\n"):
                            protocol.read(answer, json.loads(line[6:]))
                            heard += [time.time()] * bool(answer.text)
        except NO_REPLY:
            status = status if answer.is_whole else None
        pause_s = max((b - a for a, b in itertools.pairwise(heard)), default=0)
        if answer.job and "Keelhaul-Tags" in headers:
            self.tagged[headers["Keelhaul-Tags"]].add(answer.job)
        about = {"machine": machine, "began": began, "status": status, "pause_s": pause_s}
        self.record("try", call=call["call"], job=answer.job, **about, **vars(answer))
        return answer, status

    async def resumed_chat(self, way, call, body, headers):
        answer, began = Answer(), time.time()
        status = await way(self, call, body, headers, answer)
        about = {"machine": way.__name__, "began": began, "status": status}
        self.record("try", call=call["call"], job=answer.job, **about, **vars(answer))
        return answer, status

    async def label(self, tenant, job, correct):
        path = f"/v1/jobs/{job}/feedback"
        if (await self.surely(tenant, "POST", path, {"correct": correct}))[1]["status"] < 300:
            self.record("label", job=job, correct=correct)

    async def delete(self, tenant, job):
        self.record("deleting", jobs=[job])
        _, about = await self.surely(tenant, "DELETE", f"/v1/jobs/{job}")
        if about["status"] in (200, 204, 404):
            self.record("deleted", jobs=[job])

    async def erase(self, tenant, tag):
        jobs = sorted(self.tagged.pop(tag, ()))
        self.record("deleting", jobs=jobs)
        content, _ = await self.surely(tenant, "DELETE", f"/v1/tags/{tag}")
        path = f"/v1/tags/{tag}?through={content['through']}"
        while not (await self.surely(tenant, "DELETE", path))[0]["done"]:
            pass
        self.record("deleted", jobs=jobs)

    async def pages(self, path, machine):
        """Every job's id, from the list or from the feed."""
        jobs, cursor = [], ""
        while True:
            page, about = await self.surely("operator", "GET", path + cursor, machine=machine)
            if about["status"] != 200:
                raise RuntimeError(f"{path} failed: {about}")
            jobs += [job["id"] for job in page["jobs"]]
            if not (page.get("next_cursor") or page.get("more")):
                return jobs
            cursor = f"&cursor={page.get('next_cursor') or page['cursor']}"
