"""A model server with a chat template and a tokenizer, whose text shows any gap, repeat or splice.

Its nth token is like " n7x3": the place in the answer, and the request that wrote it. Greedy
requests all have the number 0. Every tenth token is a line break.
"""

import itertools
import re
import threading
from dataclasses import dataclass, field

from support.scripted_server import (
    CLOSE,
    DONE,
    END,
    HEAD,
    delta,
    event,
    finish,
    framed,
    is_probe,
    reply,
    usage,
)

_TOKEN = re.compile(r" ?(?:n-)?\w+|.", re.DOTALL)
TAG_TOKENS = 2
_requests = itertools.count(1)


def tokens_of(text):
    return _TOKEN.findall(text)


def token(place, writer):
    return "\n" if place % 10 == 9 else f" n{place}x{writer}"


def is_whole(text, length):
    """Whether every place has its token, whichever requests wrote them."""
    return re.sub(r"x\d+", "x0", text) == "".join(token(place, 0) for place in range(length))


def writers(text):
    return list(dict.fromkeys(re.findall(r"x(\d+)", text)))


@dataclass
class ToyModel:
    """The script of a `ScriptedServer` that `plays_probes`. Tests may change it at any time."""

    length: int = 30
    continues: bool = True
    # Whether its template trims the last message.
    trims: bool = False
    # Whether it closes the turn only for the request whose text would be used.
    cheats: bool = False
    # Whose way of counting the prompt in every chunk it has, if asked: "vllm" or "llama.cpp".
    counts_early: str | None = None
    gap_s: float = 0.0
    # Answers to users stop before this place. They end with `then`, or go on once that is set.
    stops_at: int | None = None
    then: object = CLOSE
    # What follows such a pause.
    after_pause: tuple = ()
    logprob: float | None = None
    # How many tokens of reasoning come before a new answer. They have the places below 0.
    thinks: int = 0
    # How its reasoning is sent: in a "field", or as "text" between tags.
    thinks_in: str = "field"
    # What it does with the reasoning of a turn that it continues: "reads" it, "drops" it, or reads
    # it and "misfiles" the rest of the text as more reasoning.
    with_reasoning: str = "reads"
    # Whether an answer to a request with tools ends with a call of the first.
    calls: bool = False
    # The bodies of the requests whose text a client may see.
    answered: list = field(default_factory=list)

    def __call__(self, request):
        if request.method != "POST":
            return reply(200, {"data": []}) if request.path.endswith("/models") else reply(404)
        return self.answer(request.body)

    def answer(self, body, *, stops=True):
        messages = body["messages"]
        is_trial = body.get("temperature") == 0 and body["max_tokens"] <= 4
        is_real = not (is_trial or is_probe(body))
        read = sum(len(tokens_of(each["content"])) + 3 for each in messages) + 1
        start = 0
        continues = self.continues and not (self.cheats and is_real)
        if continues and body.get("continue_final_message") and not body["add_generation_prompt"]:
            stem = messages[-1]["content"]
            start = len(tokens_of(stem.rstrip() if self.trims else stem))
            read += start - len(tokens_of(stem)) - 3
            if (thoughts := messages[-1].get("reasoning_content")) is not None:
                # Its template puts a line break after the reasoning.
                read += TAG_TOKENS + 1 + len(tokens_of(thoughts)) * (self.with_reasoning != "drops")
        if is_real:
            self.answered.append(body)
        writer = 0 if body.get("temperature") == 0 else next(_requests)
        first = start or -self.thinks * is_real
        end = min(self.length, first + body["max_tokens"] - TAG_TOKENS * (first < 0))
        counts = self._early_counts(body, read)
        places = range(first, end)
        tool = body["tools"][0]["function"]["name"] if self.calls and "tools" in body else None
        return self._stream(places, writer, read, counts, is_real, stops and is_real, tool)

    def _early_counts(self, body, read):
        if self.counts_early == "vllm" and body["stream_options"].get("continuous_usage_stats"):
            return {"usage": {"prompt_tokens": read}}
        if self.counts_early == "llama.cpp" and body.get("timings_per_token"):
            return {"timings": {"cache_n": 2, "prompt_n": read - 2}}
        return {}

    def _stream(self, places, writer, read, counts, is_real, stops, tool):
        yield HEAD
        for place in places:
            if stops and place == self.stops_at:
                if isinstance(then := self.then, threading.Event):
                    while not then.is_set():
                        # Or a slow test would be taken for a server that has hung.
                        yield from (framed(b": ping\n\n"), 0.02)
                    yield from self.after_pause
                else:
                    yield then
            choice = {"delta": self._delta(place, writer)}
            if self.logprob is not None:
                choice["logprobs"] = {"content": [{"logprob": self.logprob}]}
            yield framed(event({"choices": [choice], **counts}))
            if self.gap_s and is_real:
                yield self.gap_s
        ending = finish("stop" if places.stop == self.length else "length")
        if tool and places.stop == self.length:
            call = {"index": 0, "id": f"c{writer}", "function": {"name": tool, "arguments": "{}"}}
            ending = delta(tool_calls=[call]) + finish("tool_calls")
        yield (
            framed(ending + usage(len(places) + TAG_TOKENS * (places.start < 0), read) + DONE) + END
        )

    def _delta(self, place, writer):
        text = token(place, writer)
        if place < 0 and self.thinks_in == "text":
            return {
                "content": "<think>" * (place == -self.thinks) + text + "</think>" * (place == -1)
            }
        is_reasoning = place < 0 or self.with_reasoning == "misfiles"
        return {"reasoning_content" if is_reasoning else "content": text}

    def pause_at(self, place):
        """Returns the event that ends the pause."""
        self.stops_at, self.then = place, threading.Event()
        return self.then
