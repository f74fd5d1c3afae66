"""Which uploads must read back before a node is removed. Node 0 stays, and node 2 leaves."""

import random
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace
from support.bucket_leader import Lost, leading, use_small_limits
from support.memory_bucket import FaultyStore

from keelhaul.consensus.membership import Membership, Stage
from keelhaul.disk import audit
from keelhaul.disk.text_survey import TextFound, TextSurvey
from keelhaul.storage.archive import Archive
from keelhaul.storage.errors import BucketError

THREE = Membership.founding("abc")
SHRINKING = replace(THREE, version=1, stage=Stage.LEARNING, after=frozenset({0, 1}))


def stubs(node, knows=0):
    return TextFound(node, 99, None, knows)


def text(node):
    return TextFound(node, 99, 0, 0)


def empty(node):
    return TextFound(node, 0, None, 0)


@pytest.fixture
async def lost(tmp_path, monkeypatch):
    use_small_limits(monkeypatch)
    monkeypatch.setattr(audit, "_BUCKET_RETRY_S", 0)
    store = FaultyStore(random.Random(0))
    async with leading(tmp_path / "leader", store, b"a") as leader:
        with closing(Archive(tmp_path / "peer")) as peer:
            await (made := Lost(leader, peer, store)).fill()
            yield made


async def passes(leader, surveys):
    """Each survey is a list of the peers' answers. The last one's go on during the audit."""

    async def ask_peers(_):
        return list(map(msgspec.msgpack.encode, answers))

    survey, answers = TextSurvey(leader, leader.archiver, ask_peers), []
    leader.membership = SHRINKING
    for each in surveys:
        answers[:] = each
        await survey.take(leader.shard)
    return await audit.Audit(leader, leader.archiver, survey)._check_stubs(SHRINKING)


MAY_HAVE_TEXT = {
    "it says so": [[stubs(1), text(2)]],
    "it never answered": [[stubs(1)]],
    "it fell silent with text": [[stubs(1), text(2)], [stubs(1)]],
    "it fell silent while empty": [[stubs(1), empty(2)], [stubs(1)]],
    "it may have copied a peer's": [[text(1), stubs(2)], [stubs(1)]],
    "it was restored": [[stubs(1), stubs(2)], [stubs(1), text(2)], [stubs(1)]],
}
HAS_NONE = {
    "it says so": [[stubs(1), stubs(2)]],
    "all had dropped theirs": [[stubs(1), stubs(2)], [stubs(1), empty(3)]],
    "a peer knows that": [[stubs(1, knows=99)]],
}


@pytest.mark.parametrize("case", MAY_HAVE_TEXT)
async def test_an_upload_must_read_back_if_the_leaving_node_may_have_its_text(lost, case):
    assert await passes(lost.leader, MAY_HAVE_TEXT[case])
    lost.spoil(lambda content: content[::-1], "1")
    assert not await passes(lost.leader, MAY_HAVE_TEXT[case])


@pytest.mark.parametrize("case", HAS_NONE)
async def test_the_bucket_is_not_needed_if_it_has_none(lost, case):
    lost.store.fault_rate = 1.0
    assert await passes(lost.leader, HAS_NONE[case])


async def test_text_begins_after_the_stubs(lost):
    assert (lost.peer.text_after(0), lost.leader.archive.text_after(0)) == (0, None)
    lost.drop_first_segment(lost.peer)
    assert lost.peer.text_after(0) == 4


async def test_an_upload_can_be_given_up_without_a_node_only_if_that_is_being_removed(lost):
    lost.spoil(None, "1")
    lost.leader.peers.clear()
    with pytest.raises(BucketError, match="a node that is away"):
        await lost.mend(gives_up=True)
    two = lost.leader.membership
    lost.leader.membership = replace(two, stage=Stage.LEARNING, after=frozenset({0}))
    assert (await lost.mend(gives_up=True)).remade == 1
    assert await passes(lost.leader, [[]])
