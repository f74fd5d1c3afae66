from keelhaul.sim.world import WORLDS, Traffic
from keelhaul.sim.world.prefill import BLOCK_TOKENS, PrefixCache, block_keys


def keys(*letters):
    return block_keys("".join(letter * 4 * BLOCK_TOKENS for letter in letters) + "?")


def test_only_a_prefix_is_a_hit():
    cache = PrefixCache(10 * BLOCK_TOKENS)
    cache.store(keys(*"abc"))
    found = [cache.cached_tokens(keys(*prompt)) for prompt in ("abcd", "abx", "xbc")]
    assert found == [3 * BLOCK_TOKENS, 2 * BLOCK_TOKENS, 0]


def test_a_full_cache_drops_the_end_of_the_prompt_that_was_used_longest_ago():
    cache = PrefixCache(7 * BLOCK_TOKENS)
    for prompt in ("abc", "def", "abc", "ghi"):
        cache.store(keys(*prompt))
    found = [cache.cached_tokens(keys(*prompt)) // BLOCK_TOKENS for prompt in ("abc", "def", "ghi")]
    assert found == [3, 1, 3]


def test_follow_ups_extend_an_earlier_input_and_prefixes_stay_within_a_tenant():
    traffic, latest, owners, follow_ups = Traffic(WORLDS["helpdesk"], 1), [], {}, 0
    for request in (traffic.next_job().request for _ in range(1000)):
        assert owners.setdefault(request.input[:600], request.tenant) == request.tenant
        earlier, found, _ = request.input.rpartition("\nAssistant:")
        assert not found or earlier in latest
        follow_ups += bool(found)
        latest.append(request.input)
    assert 350 < follow_ups < 600
    assert len(owners) < 100
