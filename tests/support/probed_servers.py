"""A scripted server that counts its prompts and keeps a prefix cache, in any of the usual ways."""

import json
from dataclasses import dataclass, field

from support.model_servers import listing, refusal
from support.scripted_server import DONE, delta, event, finish, streamed

GET_MARK = {"type": "function", "function": {"name": "get_mark", "parameters": {"type": "object"}}}


def shared_chars(one, other):
    differences = (n for n, pair in enumerate(zip(one, other, strict=False)) if pair[0] != pair[1])
    return next(differences, min(len(one), len(other)))


@dataclass
class Engine:
    """By default it behaves as vLLM does. It calls the first tool that it sees."""

    sees_tools: bool = True
    counts_tools: bool = True
    # "heeds", "ignores" or "refuses".
    salts: str = "heeds"
    counts_only_new_tokens: bool = False
    # Requests go to this many caches in turn, as behind a balancer.
    replicas: int = 1
    # Each cache holds this many prompts.
    kept_prompts: int = 1000
    caches: dict = field(default_factory=dict)
    hits: list = field(default_factory=list)

    def __call__(self, request):
        if request.method != "POST":
            return listing()
        body = request.body
        if self.salts == "refuses" and "cache_salt" in body:
            return refusal(400, "Bad request.")
        tools = body.get("tools") if self.sees_tools else None
        text = json.dumps([self.counts_tools and tools, body["messages"]])
        salt = body.get("cache_salt") if self.salts == "heeds" else None
        cache = self.caches.setdefault((len(self.hits) % self.replicas, salt), [])
        found = [shared_chars(text, old) for old in cache[-self.kept_prompts :]]
        self.hits.append(cached := max(found, default=0) // 64 * 16)
        cache.append(text)
        usage = {"prompt_tokens": len(text) // 4, "completion_tokens": 1}
        if self.counts_only_new_tokens:
            usage["prompt_tokens"] = max(usage["prompt_tokens"] - cached, 1)
        else:
            usage["prompt_tokens_details"] = {"cached_tokens": cached}
        said = delta("The mark is 75."), finish()
        if tools and body["max_tokens"] > 1:
            call = {
                "index": 0,
                "function": {"name": tools[0]["function"]["name"], "arguments": "{}"},
            }
            said = delta(tool_calls=[call]), finish("tool_calls")
        return streamed(*said, event({"choices": [], "usage": usage}), DONE)

    def serve(self, machines):
        server = machines.serve(self)
        server.plays_probes = True
        return server
