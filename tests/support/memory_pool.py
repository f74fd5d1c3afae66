"""A scripted pool whose servers have KV memory and prefix caches."""

from collections import Counter, OrderedDict, defaultdict

from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.sessions import SessionCall
from keelhaul.routing.interface import Gauges, ReadGauges
from keelhaul.routing.pool.memory import CERTAIN

KV_TOKENS, TOKENS_READ_PER_S = 100_000, 20_000
ROOMY = (2_000_000,) * 3


class MemoryPool(ScriptedPool):
    """Each server caches whole messages, and evicts the idle ones that were used longest ago."""

    def __init__(self, pool, gauges=None, *, reports=True):
        self.gauges = Gauges(KV_TOKENS) if gauges is None else gauges
        super().__init__(pool)
        self.caches, self.cached, self.most_held = defaultdict(OrderedDict), {}, 0
        finished = self.router.finished

        def finished_with_usage(now, attempt, completion):
            self.caches[attempt.server].update(reversed(parts_of(attempt).items()))
            cached = self.cached[attempt] if reports else None
            finished(now, attempt, replace(completion, cached_tokens=cached))

        self.router.finished = finished_with_usage

    def _perform(self, action):
        if isinstance(action, ReadGauges):
            self.router.gauged(self.now, action.server, self.gauges)
        else:
            super()._perform(action)

    def _send(self, attempt):
        parts, cache = parts_of(attempt), self.caches[attempt.server]
        streams = self.servers[attempt.server].streams
        held = {key: tokens for each in streams for key, tokens in parts_of(each).items()}
        self.cached[attempt] = sum(parts[key] for key in parts if cache.pop(key, 0) or key in held)
        held_tokens = sum((held | parts).values())
        self.most_held = max(self.most_held, held_tokens)
        while cache and held_tokens + sum(cache.values()) > KV_TOKENS:
            cache.popitem(last=False)
        super()._send(attempt)
        if stream := streams.get(attempt):
            stream.prompt_tokens = sum(parts.values())
            stream.worked_s = (self.cached[attempt] - stream.prompt_tokens) / TOKENS_READ_PER_S

    def prompt(self, tokens, **fields):
        return self.submit(text=text(f"Prompt {next(self._ids)}", tokens), **fields)

    def converse(self, count, seconds, *, has_ids=False, tokens=20_000):
        """Starts a conversation each second. Returns the tasks of each that was not refused."""
        talks = {}
        for tick in range(10 * seconds):
            if tick % 10 == 0 and (number := tick // 10) < count:
                talks[number] = []
            for number, tasks in list(talks.items()):
                if tasks and self.ended_at.get(tasks[-1], self.now) + 1 + number % 3 > self.now:
                    continue
                messages = [Message("user", text(number, tokens))]
                for turn in range(len(tasks)):
                    messages += [
                        Message("assistant", text("Reply", 100)),
                        Message("user", text(turn, 100)),
                    ]
                call = SessionCall(str(number), has_begun=bool(tasks), depth=len(tasks))
                step = StepRequest(tools=({"type": "function", "function": {"name": "act"}},))
                fields = {"messages": tuple(messages), "session": call if has_ids else None}
                if (task := self.submit(text="", step=step, live=True, **fields)) is not None:
                    tasks.append(task)
                else:
                    assert not tasks, "a conversation that had begun was refused"
                    del talks[number]
            self.run(0.1)
        return list(talks.values())

    def cached_share(self, tasks):
        attempts = [each for each in self.sent if each.task in tasks and not each.is_side]
        return sum(map(self.cached.get, attempts)) / sum(a.prompt_chars / 4 for a in attempts)


def parts_of(attempt):
    request, parts, key = attempt.task.request, {}, 0
    texts = [message.text for message in request.messages or ()] or [request.input]
    for each in str(request.steps[0].tools), *texts:
        parts[key := hash((key, each))] = len(each) // 4
    return parts


def text(title, tokens):
    return f"{title} " + "word " * (4 * tokens // 5)


def one_model(servers, **fields):
    return [replace(models(servers, 32, ("only",), ROOMY)[0], **fields)]


def warm(pool):
    """Gauges are first read once a long prompt has come."""
    pool.prompt(5000)
    pool.run(3)
    return pool


def check_accounts(model):
    segments = model.prefixes._segments.values()
    for server in model.servers:
        held = [s.holders[server] for s in segments if server in s.holders]
        memory = server.memory
        assert memory.running_chars == sum(each.chars for each in held if each.running)
        assert memory._idle_chars == sum(each.kept_chars for each in held if not each.running)
        claimed = [each for each in held if not each.running]
        assert memory._claimed_kept == sum(min(h.claims, CERTAIN) * h.kept_chars for h in claimed)
        assert set(memory._idle) == {each for each in held if not each.running}
    children = Counter(segment.parent for segment in segments)
    for segment in segments:
        assert segment.children == children[segment]
        assert segment.running == sum(each.running for each in segment.holders.values())
        assert segment.first_block == (segment.parent.end_block if segment.parent else 0)
