import base64
import hashlib
from types import SimpleNamespace

import msgspec
import pytest

from keelhaul.gateway.sending.cursor import Place, read_cursor, write_cursor
from keelhaul.jobs.problem import Problem
from keelhaul.membership.generations import Generations

LAYOUT = SimpleNamespace(former_ids=(), id=b"one cluster's id")
ANOTHER = SimpleNamespace(former_ids=(), id=b"another cluster")
KNOWN = Generations((2,), 2)
POSITIONS = [[70_000, 3], [0, 12]]
# A partition's terms are unknown in the first sealed cursors.
PLACES = [Place(POSITIONS[0], [0, 1 << 30]), Place(POSITIONS[1], [])]


@pytest.mark.parametrize("maker", [None, "acme", "default"])
def test_a_cursor_serves_only_its_tenant_and_its_cluster(maker):
    cursor = write_cursor(LAYOUT, maker, PLACES)
    assert read_cursor(LAYOUT, KNOWN, maker, cursor) == PLACES
    others = [(LAYOUT, tenant) for tenant in {None, "acme", "default"} - {maker}]
    for layout, tenant in [*others, (ANOTHER, maker)]:
        with pytest.raises(Problem, match="`cursor` is not"):
            read_cursor(layout, KNOWN, tenant, cursor)


def test_a_cursor_shows_nothing_of_its_indexes():
    cursors = [
        write_cursor(LAYOUT, "acme", [Place([index], [index >> 12]), Place([0], [0])])
        for index in (1, 2, 70_000, 1 << 40)
    ]
    assert len(set(map(len, cursors))) == 1
    assert sum(a == b for a, b in zip(*cursors[:2], strict=True)) < len(cursors[0]) / 4


def test_a_cursor_of_0_4_0_goes_on_where_it_was():
    mark = int.from_bytes(hashlib.blake2b(LAYOUT.id, digest_size=4).digest())
    kept = base64.urlsafe_b64encode(msgspec.msgpack.encode((mark, POSITIONS))).decode().rstrip("=")
    assert read_cursor(LAYOUT, KNOWN, "acme", kept) == [
        Place(shards, [0, 0]) for shards in POSITIONS
    ]
    with pytest.raises(Problem):
        read_cursor(ANOTHER, KNOWN, "acme", kept)


@pytest.mark.parametrize("cursor", ["x", "AA", "!!", "é", "A" * 500])
def test_other_text_is_refused(cursor):
    with pytest.raises(Problem):
        read_cursor(LAYOUT, KNOWN, None, cursor)
