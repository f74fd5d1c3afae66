"""Scripted servers on `Machines` that behave as providers and real model servers do."""

import json
import threading
import time
import uuid

from support.machines import unique_answer
from support.scripted_server import DONE, END, HEAD, delta, event, finish, framed, reply

from keelhaul.config.schema import Cost, Model

PAID = {"cost": Cost(3.0, 15.0), "budget_per_day": 50.0, "context_tokens": 128_000}


def model(name, *servers, **fields):
    return Model(name, tuple(server.url for server in servers), **fields)


def chats(server, word=""):
    """The chat requests with this word that the server has had."""
    sent = [each for each in server.requests[:] if "/chat/completions" in each.path]
    return [each for each in sent if word in json.dumps(each.body)]


def provider(m, chat, models=None, other=None):
    """`chat` turns a chat's body into a script. `models` is a script, or returns one."""

    def script(request):
        path = request.path.partition("?")[0]
        if path.endswith("/chat/completions"):
            return chat(request.body)
        if path.endswith("/models"):
            return models() if callable(models) else models or listing()
        return other(request) if other else reply(404, b"not found")

    return m.serve(script)


def many_servers(m, answer):
    """One listener for any number of servers. Returns a function from a name to its URL."""

    def script(request):
        if request.method != "POST":
            return listing()
        return answer(request.path.split("/")[1], request.body)

    server = m.serve(script)
    return lambda name: server.url.replace("/v1", f"/{name}/v1")


def said(body):
    return json.dumps(body["messages"])


def taking(seconds, text=None):
    """A script that streams for this long."""
    until = time.monotonic() + seconds
    yield HEAD
    while (left_s := until - time.monotonic()) > 0:
        yield framed(delta(uuid.uuid4().hex[:6] + " "))
        yield min(left_s, 0.2)
    yield framed(delta(text or uuid.uuid4().hex) + finish() + DONE) + END


def price(prompt_tokens, output_tokens):
    """By the prices in `PAID`."""
    return (3 * prompt_tokens + 15 * output_tokens) / 1e6


def chunk(model, change=None, finish=None, choice=None, **fields):
    choices = [{"index": 0, "delta": change or {}, "finish_reason": finish, **(choice or {})}]
    return event({"id": "c1", "model": model, "choices": choices, **fields})


def answer(model, text, *, finish="stop", choice=None, usage=None, gap_s=0.0, before=(), **fields):
    """The script of a whole stream, with a chunk for each word."""
    words = text.split(" ")
    pieces = [word + " " for word in words[:-1]] + words[-1:]
    usage = usage or {"prompt_tokens": 20, "completion_tokens": len(pieces)}
    script = [HEAD, framed(chunk(model, {"role": "assistant"}, **fields))]
    for change in [*before, *({"content": piece} for piece in pieces if piece)]:
        script += [framed(chunk(model, change, **fields)), *[gap_s] * bool(gap_s)]
    closing = event({"id": "c1", "model": model, "choices": [], "usage": usage, **fields})
    return [*script, framed(chunk(model, None, finish, choice, **fields) + closing + DONE), END]


def refusal(status, message, headers=b"", **fields):
    return reply(status, {"error": {"message": message, **fields}}, headers)


def listing(*cards):
    cards = [{"id": card} if isinstance(card, str) else card for card in cards]
    return reply(200, {"object": "list", "data": cards})


def limit_of(body):
    return body.get("max_tokens") or body["max_completion_tokens"]


def sglang(m, base, adapters):
    """It lists each adapter by its bare name, and runs one only when asked for `base:adapter`.

    For any other id it runs the base. It repeats the id that it was sent.
    """

    def chat(body):
        adapter = body["model"].partition(":")[2]
        if adapter and adapter not in adapters:
            return reply(400, {"object": "error", "message": f"LoRA adapter not loaded: {adapter}"})
        return answer(body["model"], f"text of {base} with {adapter or 'no adapter'}", gap_s=0.01)

    def models():
        cards = [(base, None), *[(adapter, base) for adapter in adapters]]
        return listing(*[{"id": id, "owned_by": "sglang", "parent": of} for id, of in cards])

    return provider(m, chat, models)


class Gauge:
    """A server's script that notes the most requests that it had at once."""

    def __init__(self, answer=unique_answer):
        self._answer = answer
        self.now = self.most = 0
        self._lock = threading.Lock()

    def __call__(self, body):
        with self._lock:
            self.now += 1
            self.most = max(self.most, self.now)
        held = None
        try:
            for piece in self._answer(body):
                if held is not None:
                    yield held
                held = piece
        finally:
            with self._lock:
                self.now -= 1
        # The last piece ends the reply, so the request has left the count before that is sent.
        yield held

    def most_held(self, seconds):
        """The highest count that lasts two seconds, so that a closed request cannot add to it."""
        seen = []
        for _ in range(int(seconds * 10)):
            seen.append(self.now)
            time.sleep(0.1)
        return max(min(seen[at : at + 20]) for at in range(len(seen) - 19))
