"""How long one model's servers take to read a prompt, and how much their prefix caches save."""

import msgspec

from keelhaul.routing.pool.capacity import Capacity

MEMORY = 200
# The weight of the first guesses, as a spread of prompt lengths relative to their mean.
PRIOR_SPREAD = 0.2
# A cache entry's age is the text that its server has read since. It is binned by powers of two.
YOUNGEST_BITS = 15
AGE_BINS = 10
HIT_MEMORY = 50
LEAST_HIT_RATE = 0.05
# The time to the first token shows whether a prefix was cached only if a hit would save at least
# this much.
TELLING_S = 0.02
# A request teaches the fit only if it waited for others at most this part of its own time.
MOST_BEHIND = 0.2
UNMEASURED_CHAR_S = 2e-5
# A prompt that is read in this time holds up no other.
QUICK_READING_S = 0.2


def age_bin(chars_read_since: float) -> int:
    return min((int(chars_read_since) >> YOUNGEST_BITS).bit_length(), AGE_BINS - 1)


class Prefill(msgspec.Struct):
    """A least-squares fit of the time to the first token, on uncached and cached characters."""

    samples: int = 0
    # Running means, and the covariances of the two counts and the time.
    new: float = 0.0
    cached: float = 0.0
    mean_s: float = 0.0
    new_new: float = 0.0
    new_cached: float = 0.0
    cached_cached: float = 0.0
    new_time: float = 0.0
    cached_time: float = 0.0
    # The fit: a fixed time, the time for a character, and how much of that a cache saves.
    fixed_s: float = 0.0
    char_s: float = 0.0
    saved_s: float = 0.0
    # The mean wait behind other prompts, which is left out of the fit.
    delay_s: float = 0.0
    # By age: the share of a prefix that was still cached. Caches are assumed until disproved.
    hit_rates: list[float] = msgspec.field(default_factory=lambda: [1.0] * AGE_BINS)
    hit_samples: list[int] = msgspec.field(default_factory=lambda: [0] * AGE_BINS)
    # The same share, over all ages.
    usual_hit_rate: float = 1.0
    capacity: Capacity = msgspec.field(default_factory=Capacity)

    @property
    def is_cached(self) -> bool:
        return self.usual_hit_rate > LEAST_HIT_RATE

    def seconds(self, chars: int, cached: float) -> float:
        seconds = self.delay_s + self.fixed_s + self.char_s * chars - self.saved_s * cached
        return seconds if seconds > 0 else 0.0

    def reading_s(self, chars: float) -> float:
        """The time that uncached text takes. Long prompts may all come before any has ended."""
        return chars * (self.char_s if self.samples else UNMEASURED_CHAR_S)

    def observe(self, chars: int, cached: float, took_s: float, behind_s: float) -> None:
        """`behind_s` is how long the server was expected to be reading other prompts first."""
        delay_s, own_s = 0.0, self.seconds(chars, cached) - self.delay_s
        is_behind = self.samples and behind_s > max(QUICK_READING_S, MOST_BEHIND * own_s)
        if is_delayed := is_behind and took_s > own_s:
            delay_s = min(took_s - own_s, 2 * behind_s)
        self.delay_s += (delay_s - self.delay_s) / min(self.samples + 1, HIT_MEMORY)
        if is_delayed:
            return
        if self.samples:
            # The time is capped, so that one request which reasoned silently for minutes does not
            # skew the fit.
            took_s = min(took_s, 4 * self.seconds(chars, 0.0) + 1.0)
        self.samples += 1
        rate = 1 / min(self.samples, MEMORY)
        new, cached, took_s = chars - cached - self.new, cached - self.cached, took_s - self.mean_s
        self.new += rate * new
        self.cached += rate * cached
        self.mean_s += rate * took_s
        kept = 1 - rate
        self.new_new = kept * (self.new_new + rate * new * new)
        self.new_cached = kept * (self.new_cached + rate * new * cached)
        self.cached_cached = kept * (self.cached_cached + rate * cached * cached)
        self.new_time = kept * (self.new_time + rate * new * took_s)
        self.cached_time = kept * (self.cached_time + rate * cached * took_s)
        self._fit()

    def observe_hit(self, age: int, share: float) -> None:
        self.hit_samples[age] = samples = min(self.hit_samples[age] + 1, HIT_MEMORY)
        rate = self.hit_rates[age] + (share - self.hit_rates[age]) / (samples + 1)
        self.hit_rates[age] = min(max(rate, 0.0), 1.0)
        usual = self.usual_hit_rate + (share - self.usual_hit_rate) / min(
            sum(self.hit_samples) + 1, HIT_MEMORY
        )
        self.usual_hit_rate = min(max(usual, 0.0), 1.0)

    def expect_hits(self) -> None:
        self.hit_rates, self.hit_samples = [1.0] * AGE_BINS, [0] * AGE_BINS
        self.usual_hit_rate = 1.0

    def timed_share(self, chars: int, matched: int, took_s: float) -> float | None:
        """The share of a matched prefix that this time suggests was cached, if it can tell."""
        if self.char_s * matched < TELLING_S:
            return None
        return min(max((self.seconds(chars, 0.0) - took_s) / (self.char_s * matched), -1.0), 2.0)

    def _fit(self) -> None:
        # Until prompts vary, half of the time is taken to be fixed and cached text to be free.
        chars = self.new + self.cached + 1.0
        prior = (PRIOR_SPREAD * chars) ** 2 * min(10 / self.samples + 0.1, 1.0)
        new_new, cached_cached = self.new_new + prior, self.cached_cached + prior
        new_time = self.new_time + prior * 0.5 * self.mean_s / chars
        determinant = new_new * cached_cached - self.new_cached**2
        new_s = (new_time * cached_cached - self.cached_time * self.new_cached) / determinant
        cached_s = (self.cached_time * new_new - new_time * self.new_cached) / determinant
        self.char_s = max(new_s, 0.0)
        self.saved_s = min(max(new_s - cached_s, 0.0), self.char_s)
        self.fixed_s = self.mean_s - self.char_s * (chars - 1.0) + self.saved_s * self.cached
