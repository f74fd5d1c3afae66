"""What a client asks of `Machines`: jobs with given steps, their ends, and live chats."""

import asyncio
import http.client
import json
import random
import threading
import time

import aiohttp
from support.machines import machines_in

from keelhaul.gateway.naming import key_hash_of_id
from keelhaul.membership.generations import partition_of


def ended(m, job_id, node="n1", wait_s=30):
    """The job once it has ended or waits for steps, or as it is after this long."""
    until = time.monotonic() + wait_s
    while True:
        left_s = max(min(until - time.monotonic(), 5), 0)
        status, job = m.call(node, f"/v1/jobs/{job_id}?wait={left_s:.2f}")
        if status == 200 and (job["status"] in ("completed", "failed") or job["waiting"]):
            return job
        if status == 200 and not left_s:
            return job
        assert status in (0, 200, 503) and time.monotonic() < until + 30, (status, job)
        time.sleep(0.05)


def send(m, steps, text="A question.", node="n1", key=None, headers=None, **fields):
    body = {"input": text, "steps": steps, **fields}
    return m.call(node, "/v1/jobs", body, key=key, headers=headers)


def accept(m, steps, text="A question.", node="n1", **fields):
    """The accepted job, after any refusals that pass within 20 s."""
    deadline = time.monotonic() + 20
    while (answer := send(m, steps, text, node, **fields))[0] not in (200, 202):
        assert answer[0] in (429, 503) and time.monotonic() < deadline, answer
        time.sleep(0.2)
    return answer[1]


def one_job(folder, answer, step, text="A question.", **model):
    """Runs one step on a new node whose only server plays `answer`, and returns the ended job."""
    with machines_in(folder, 1, answer=answer, models={"only": {"slots": 4, **model}}) as m:
        return ended(m, accept(m, [{"instruction": "Answer.", **step}], text)["id"])


def partition(job_id, partitions):
    return partition_of(key_hash_of_id(job_id), partitions)


def job_in(m, number, partitions, steps, node="n1", **fields):
    """Starts the steps in the given partition, and returns their job's id."""
    while True:
        job_id = accept(m, [{"output": "Begin."}], node=node, open=True, **fields)["id"]
        is_wanted = partition(job_id, partitions) == number
        more = {"after": 1, "steps": steps * is_wanted, "close": True}
        status, answer = m.call(node, f"/v1/jobs/{job_id}/steps", more)
        assert status == 200, answer
        if is_wanted:
            return job_id


def many_jobs(m, node, count):
    """Submits and cancels jobs, so that their ends lie between other records, as under load."""
    body = {"input": "A question.", "steps": [{"output": "An answer."}], "open": True}

    async def run():
        numbers, ids = iter(range(count)), [None] * count

        async def client(http):
            for number in numbers:
                while ids[number] is None:
                    await asyncio.sleep(random.uniform(0, 0.03))
                    async with http.post("/v1/jobs", json=body) as reply:
                        ids[number] = (await reply.json(content_type=None)).get("id")
                await asyncio.sleep(random.uniform(0, 0.03))
                async with http.post(f"/v1/jobs/{ids[number]}/cancel") as reply:
                    await reply.read()

        async with aiohttp.ClientSession(m.url(node)) as http:
            await asyncio.gather(*[client(http) for _ in range(16)])
        return ids

    return asyncio.run(run())


class LiveChat(threading.Thread):
    """A streamed chat with the model `auto`, which is live."""

    def __init__(self, machines, at, prompt, **fields):
        super().__init__(daemon=True)
        self.address, self.prompt, self.fields = machines.api(at), prompt, fields
        self.calls = []
        self.text, self.job, self.error, self.finish = "", None, None, None
        self.start()

    def run(self):
        link = http.client.HTTPConnection(self.address, timeout=90)
        messages = [{"role": "user", "content": self.prompt}]
        body = {"model": "auto", "stream": True, "messages": messages, **self.fields}
        try:
            link.request("POST", "/v1/chat/completions", json.dumps(body))
            response = link.getresponse()
            if response.status != 200:
                self.error = json.load(response)
            for line in response:
                if line.startswith(b"data: {"):
                    event = json.loads(line[6:])
                    self.error, self.job = event.get("error"), event.get("id", self.job)
                    for choice in event.get("choices", ()):
                        self.text += choice["delta"].get("content") or ""
                        self.calls += choice["delta"].get("tool_calls", ())
                        self.finish = choice["finish_reason"] or self.finish
        except (OSError, http.client.HTTPException) as error:
            self.error = {"code": repr(error)}
        finally:
            link.close()
