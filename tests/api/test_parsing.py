from random import Random

import pytest

from keelhaul.api.parsing import _BLOCK_BYTES, count_marks


@pytest.mark.parametrize("seed", range(10))
def test_every_mark_of_a_large_body_is_counted_once(seed):
    random, body = Random(seed), bytearray(b"x" * (8 * _BLOCK_BYTES + 2))
    places = [block * _BLOCK_BYTES + offset for block in range(9) for offset in (-1, 0)]
    for place in random.sample(places, 2 * seed):
        body[place] = random.choice(b"[{]},")
    assert count_marks(bytes(body)) == 2 * seed
