"""The two rival rules. Each sends every request at once, and leaves the queueing to the servers.

Both stand behind a fixed split of models, which is told what each model's servers could carry. It
keeps a conversation on one model. Neither rule does any I/O, so real clients can use them too.
"""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from random import Random

from keelhaul.jobs.request import JobRequest
from keelhaul_bench.agents.traffic import SESSIONS


@dataclass(frozen=True)
class Tuning:
    # From the strongest model down, each takes work until it is this full. Any more is shared out.
    fill: float = 0.7
    # For `sticky`: a conversation counts toward its server's load for this long after a reply.
    remembers_s: float = 30.0
    # For `cache-aware`, under sglang-router's names.
    cache_threshold: float = 0.3
    balance_abs_threshold: float = 64
    balance_rel_threshold: float = 1.5

    @classmethod
    def best_for(cls, kinds: Sequence[str]) -> "Tuning":
        """What missed least on the open worlds. journal/agents-benchmark.md has the others."""
        if len(kinds) > 1:
            return cls(balance_abs_threshold=6)
        return cls(fill=0.6 if SESSIONS in kinds else 0.85)


def conversation_key(request: JobRequest) -> int:
    """It needs no header: a conversation is known by its session, or else by its first question."""
    if request.session is not None:
        return hash(request.session.id)
    asked = (message.text for message in request.messages or () if message.role == "user")
    return hash(next(asked, request.input))


class Rule(ABC):
    def __init__(
        self, servers: Mapping[str, Sequence[str]], could_carry: Sequence[float], tuning: Tuning
    ) -> None:
        """`servers` are by model, weakest first, as is `could_carry`."""
        self._servers, self._tuning, self._rng = servers, tuning, Random(0)
        self._shares = dict(zip(servers, _split(could_carry, tuning.fill), strict=True))
        self._given: Counter[str] = Counter()
        self._models: dict[int, str] = {}
        self._in_flight: Counter[str] = Counter()

    def open(self, now: float, request: JobRequest, texts: Sequence[str]) -> tuple[str, str]:
        """The model and the server for a prompt that is made of these texts."""
        key = conversation_key(request)
        named = request.steps[0].models
        if key not in self._models:
            due = self._given.total() + 1
            model = max(self._shares, key=lambda name: due * self._shares[name] - self._given[name])
            # Work that names an adapter counts toward the weakest model, which has them all.
            self._models[key] = next(iter(self._servers)) if named else model
            self._given[self._models[key]] += 1
        server = self._pick(now, key, self._models[key], texts)
        self._in_flight[server] += 1
        return named[0] if named else self._models[key], server

    def close(self, now: float, request: JobRequest, server: str) -> None:
        self._in_flight[server] -= 1

    @abstractmethod
    def _pick(self, now: float, key: int, model: str, texts: Sequence[str]) -> str: ...

    def _least(self, model: str, loads: Mapping[str, float]) -> str:
        return min(self._servers[model], key=lambda url: (loads.get(url, 0), self._rng.random()))


class Sticky(Rule):
    """A conversation stays on its first server, which was the one with the fewest others."""

    def __init__(
        self, servers: Mapping[str, Sequence[str]], could_carry: Sequence[float], tuning: Tuning
    ) -> None:
        super().__init__(servers, could_carry, tuning)
        self._homes: dict[int, str] = {}
        # The conversations that are between two calls, by when they last had a reply.
        self._pausing: dict[int, float] = {}

    def close(self, now: float, request: JobRequest, server: str) -> None:
        super().close(now, request, server)
        if any(step.tools for step in request.steps):
            self._pausing[conversation_key(request)] = now

    def _pick(self, now: float, key: int, model: str, texts: Sequence[str]) -> str:
        self._pausing.pop(key, None)
        if key not in self._homes:
            since = now - self._tuning.remembers_s
            self._pausing = {each: at for each, at in self._pausing.items() if at > since}
            pausing = Counter(self._homes[each] for each in self._pausing)
            self._homes[key] = self._least(model, self._in_flight + pausing)
        return self._homes[key]


class CacheAware(Rule):
    """The `cache_aware` policy of sglang-router 0.3.

    While the servers' requests in flight are balanced, a prompt goes to the server that was first
    sent its longest known prefix, if that is enough of it. Otherwise it goes to the least busy.
    """

    def __init__(
        self, servers: Mapping[str, Sequence[str]], could_carry: Sequence[float], tuning: Tuning
    ) -> None:
        super().__init__(servers, could_carry, tuning)
        self._holders: dict[int, str] = {}

    def _pick(self, now: float, key: int, model: str, texts: Sequence[str]) -> str:
        prefixes, prefix, matched, holder = [], hash(model), 0, None
        for text in filter(None, texts):
            prefixes.append(prefix := hash((prefix, text)))
            if prefix in self._holders:
                matched, holder = matched + len(text), self._holders[prefix]
        loads, tuning = [self._in_flight[url] for url in self._servers[model]], self._tuning
        is_imbalanced = (
            max(loads) - min(loads) > tuning.balance_abs_threshold
            and max(loads) > min(loads) * tuning.balance_rel_threshold
        )
        is_match = matched > tuning.cache_threshold * sum(map(len, texts))
        if holder is None or is_imbalanced or not is_match:
            holder = self._least(model, self._in_flight)
        for prefix in prefixes:
            self._holders.setdefault(prefix, holder)
        return holder


RULES: dict[str, type[Rule]] = {"sticky": Sticky, "cache-aware": CacheAware}


def _split(could_carry: Sequence[float], fill: float) -> list[float]:
    shares, left = list[float](), 1.0
    for most in reversed(could_carry):
        shares.insert(0, min(left, fill * most))
        left -= shares[0]
    return [share / sum(shares) for share in shares]
