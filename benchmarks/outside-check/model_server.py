"""A model server that speaks the toy language, and logs each request that it has served.

The last order in a prompt, such as `[words=40 pace=20 call=1 think=5 who=ann]`, shapes the answer.
Its `--kind` says how it takes a text to continue: it does so and counts with each chunk, as vLLM
does; it does so without the text's reasoning, as SGLang does, and counts at the end; or it ignores
the request's fields and starts again.
A message that begins `Say: ` is echoed.
SIGUSR1 makes it refuse all work with 503, until the next SIGUSR1.
"""

import argparse
import asyncio
import json
import random
import re
import secrets
import signal
import time

import toy
from aiohttp import web

ORDER = re.compile(r"\[(words=[^\]]*)\]")
CALL_WORDS = 3


def text_of(message):
    content = message.get("content") or ""
    if not isinstance(content, str):
        content = " ".join(part.get("text", "") for part in content)
    calls = message.get("tool_calls") or ()
    return " ".join([content, *(call["function"]["arguments"] for call in calls)])


def tokens_in(text):
    """A model's word is one token. A user's has as many as real text of its length."""
    return sum(15 if len(word) > 60 else 1 for word in toy.WORD.sub(r" \g<0>", text).split())


def deltas(prompt, order, stem, *, is_greedy, has_tools):
    """One for each token that follows the stem."""
    words, total = toy.WORD.findall(stem), int(order.get("words", 12))
    call_from = total - CALL_WORDS if has_tools and order.get("call") == "1" else total
    attempt, thoughts = secrets.token_hex(3), 0 if stem else int(order.get("think", 0))
    for place in range(thoughts):
        yield {"reasoning_content": toy.thought(attempt, place, thoughts)}
    for place in range(len(words), total):
        draw = "000000" if is_greedy else None if place else attempt
        words.append(toy.next_word(prompt, words, is_last=place == total - 1, draw=draw))
        token = toy.spelled(words[-1], place)
        if place < call_from:
            yield {"content": token}
            continue
        piece = json.dumps(token, ensure_ascii=False)[1:-1] + '"}' * (place == total - 1)
        call = {"index": 0, "function": {"arguments": piece}}
        if place == call_from:
            function = {"name": "look", "arguments": '{"query": "' + piece}
            call |= {"id": f"call_{secrets.token_hex(6)}", "type": "function", "function": function}
        yield {"tool_calls": [call]}


class Server:
    def __init__(self, options):
        self.options, self.refuses = options, False
        signal.signal(signal.SIGUSR1, lambda *_: setattr(self, "refuses", not self.refuses))
        self.log = open(options.log, "a", buffering=1)  # noqa: SIM115

    def note(self, **fields):
        print(json.dumps({"server": self.options.name, "at": time.time(), **fields}), file=self.log)

    async def models(self, request):
        return web.json_response({"data": [{"id": self.options.model}]})

    async def chat(self, request):
        body = await request.json()
        if self.refuses:
            self.note(kind="refused")
            return web.json_response({"error": {"message": "overloaded"}}, status=503)
        texts, stem, reasoning = [text_of(message) for message in body["messages"]], "", ""
        if body.get("continue_final_message") and self.options.kind != "restarts":
            stem = texts.pop()
            if self.options.kind == "counts":
                reasoning = body["messages"][-1].get("reasoning_content", "")
        orders = ORDER.findall(" ".join(texts[-3:]))
        order = dict(pair.split("=") for pair in orders[-1].split()) if orders else {}
        tools = json.dumps(body["tools"]) if body.get("tools") else ""
        read = sum(tokens_in(text) + 3 for text in texts) + tokens_in(f"{tools} {stem}")
        read += tokens_in(f"<think> {reasoning} </think>") if reasoning else 0
        usage = {"prompt_tokens": read, "completion_tokens": 0}
        prompt, name = toy.digest(*texts), secrets.token_hex(6)
        limit = body.get("max_tokens") or body.get("max_completion_tokens")
        about = {"who": order.get("who"), "salt": body.get("cache_salt"), "limit": limit}
        self.note(
            kind="began",
            request=name,
            prompt=prompt,
            stem=len(stem),
            think=order.get("think"),
            reasoning=reasoning,
            stem_start=stem[:7],
            **about,
        )
        is_greedy = body.get("temperature") == 0
        tokens = list(deltas(prompt, order, stem, is_greedy=is_greedy, has_tools=bool(tools)))
        if texts[-1].startswith("Say: "):
            tokens = [{"content": texts[-1].removeprefix("Say: ")}]
        is_whole = False
        try:
            reply = await self.stream(
                request, body, tokens, usage, int(order.get("pace", 0)) / 1000
            )
            is_whole = "total_tokens" in usage
            return reply
        finally:
            self.note(kind="served", request=name, whole=is_whole, **usage, **about)

    async def stream(self, request, body, tokens, usage, pace_s):
        reply = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        await reply.prepare(request)

        async def send(choices, **fields):
            chunk = {"model": self.options.model, "choices": choices, **fields}
            event = f"data: {json.dumps(chunk, ensure_ascii=False)}\n\n".encode()
            cut = random.randrange(1, len(event)) if random.random() < 0.1 else len(event)
            await reply.write(event[:cut])
            await reply.write(event[cut:])

        asked = (body.get("stream_options") or {}).get("continuous_usage_stats")
        counts = {"usage": usage} if asked and self.options.kind == "counts" else {}
        limit = body.get("max_tokens") or body.get("max_completion_tokens") or len(tokens)
        breaks = limit > 4 and tokens and random.random() < self.options.breaks
        breaks_at = random.randrange(len(tokens)) if breaks else None
        for place, delta in enumerate(tokens[:limit]):
            if place == breaks_at:
                request.transport.close()
                return reply
            usage["completion_tokens"] += 1
            await send([{"index": 0, "delta": delta}], **counts)
            await asyncio.sleep(pace_s * (limit > 1))
        has_call = any("tool_calls" in delta for delta in tokens)
        ending = "length" if limit < len(tokens) else "tool_calls" if has_call else "stop"
        score = {"quality_score": random.random() ** (2 if self.options.model == "toy0" else 0.3)}
        await send([{"index": 0, "delta": {}, "finish_reason": ending}], **score)
        usage["total_tokens"] = usage["prompt_tokens"] + usage["completion_tokens"]
        await send([], usage=usage)
        await reply.write_eof(b"data: [DONE]\n\n")
        return reply


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "name", "model", "log":
        parser.add_argument(name)
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--kind", choices=["counts", "counts-late", "restarts"], default="counts")
    parser.add_argument("--breaks", type=float, default=0, help="share of replies to break off")
    server = Server(options := parser.parse_args())
    app = web.Application(client_max_size=64 << 20)
    app.add_routes(
        [web.get("/v1/models", server.models), web.post("/v1/chat/completions", server.chat)]
    )
    web.run_app(app, host="127.0.0.1", port=options.port, print=None, handler_cancellation=True)


if __name__ == "__main__":
    main()
