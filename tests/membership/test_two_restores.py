"""Before a log is open, a node must tell histories apart whichever drew the higher epoch."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from keelhaul.config.schema import Config, Node
from keelhaul.consensus.epochs import Fork, History
from keelhaul.consensus.membership import Membership
from keelhaul.membership.formation import _best_supported
from keelhaul.membership.identity import DISK_FORMAT, ClusterLayout, Identity
from keelhaul.membership.inquiry import Inquiry
from keelhaul.membership.own_identity import OwnIdentity

NODES = "n1", "n2", "n3"
EITHER_ORDER = pytest.mark.parametrize(("live_epoch", "given_up_epoch"), [(5, 9), (9, 5)])


def restored(name, epoch):
    fork, layout = Fork(epoch << 32, 11, (1, 10)), ClusterLayout(b"cluster", 1, (), shards=1)
    history = History((fork,), (fork.term, 20), (fork.term, 20))
    return Identity(DISK_FORMAT, name, NODES, b"", layout=layout, forks=(fork,), history=history)


@EITHER_ORDER
def test_an_empty_node_joins_the_restore_that_most_members_have(live_epoch, given_up_epoch):
    live, stray = restored("n1", live_epoch), restored("n3", given_up_epoch)
    assert _best_supported([stray, live, live]) is live
    assert _best_supported([stray, live]) is None


@EITHER_ORDER
def test_a_sole_voter_takes_no_answer_from_another_history(tmp_path, live_epoch, given_up_epoch):
    alone = Membership.founding(NODES).settled_on(frozenset({2}))
    own = replace(restored("n3", given_up_epoch), membership=alone)
    nodes = tuple(Node(name, f"{name}:7400", f"{name}:7500") for name in NODES)
    inquiry = Inquiry(
        OwnIdentity(tmp_path, own, worker=0, on_removed=Mock()),
        lambda: Config(nodes, ()),
        vouched=False,
    )
    inquiry._greeted(restored("n1", live_epoch), Mock())
    inquiry._greeted(restored("n2", given_up_epoch), Mock())
    assert inquiry._choose() is None
    inquiry._greeted(restored("n1", given_up_epoch), Mock())
    assert inquiry._choose() is not None


@pytest.mark.parametrize("dialled", [False, True])
def test_a_starting_node_takes_a_later_epoch_only_from_a_peer_that_it_dialled(tmp_path, dialled):
    caller = restored("n1", 5)
    own = replace(caller, name="n3", forks=(), history=History())
    nodes = tuple(Node(name, f"{name}:7400", f"{name}:7500") for name in NODES)
    inquiry = Inquiry(
        OwnIdentity(tmp_path, own, worker=0, on_removed=Mock()),
        lambda: Config(nodes, ()),
        vouched=False,
    )
    inquiry._greeted(caller, Mock(dialled=dialled))
    assert inquiry._choose().forks == (caller.forks if dialled else ())
