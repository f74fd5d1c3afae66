"""What no protocol can do, since the nodes in reach see just what a harmless fault would show.

These are the fault model of docs/guarantees.md. The switches named "limit" in spec/cases.py show
why the first three must wait.
"""

from copy import copy, deepcopy

import pytest
from simulation.checks import Violation
from simulation.planted import Bug, planted
from simulation.script import Script
from support.open_bugs import open_bug


def go_on(cluster, *numbers, vouched=False):
    """Starts those nodes. The simulator raises `Violation` if a commit is then found missing."""
    for node in cluster.pick(*numbers):
        cluster.start(node, vouched=vouched)
    if not cluster.within(15, cluster.is_led):
        raise TimeoutError
    cluster.commit(0)


def waits_until(cluster, numbers, absent):
    with pytest.raises(TimeoutError):
        go_on(cluster, *numbers)
    go_on(cluster, absent)


def keeps_its_commits(cluster, *numbers):
    """No node in reach knows of it, and these must serve in the run in which it was never sent."""
    try:
        go_on(cluster, *numbers)
    except TimeoutError:
        pass  # Waiting would be safe.
    except Violation as violation:
        pytest.fail(f"a commit was lost: {violation}")


def committed_without(cluster, number):
    """Returns copies of the disks from before an entry that this node never hears of."""
    backups = [copy(node.disk) for node in cluster.nodes]
    cluster.cut([number], range(cluster.size))
    cluster.commit(0)
    return backups


def join(cluster, *numbers):
    for link in set(cluster.links_between(cluster.pick(*numbers), cluster.pick(*numbers))):
        while link.cuts:
            cluster.network.mend(link)


@open_bug("C13", "the majority waits")
def test_a_bare_majority_of_three_goes_on_after_two_crashes():
    cluster = Script(3, shards=1)
    for node in cluster.pick(0, 1):
        cluster.kill(node)
    cluster.start(cluster.nodes[1])
    assert cluster.within(15, cluster.is_led), "the majority waits"


def test_a_bare_majority_of_three_waits_after_two_crashes():
    cluster = Script(3, shards=1)
    for node in cluster.pick(0, 1):
        cluster.kill(node)
    waits_until(cluster, [1], 0)


def test_two_of_three_wait_after_all_were_stopped():
    cluster = Script(3, shards=1)
    for number in range(3):
        cluster.stop(number)
    waits_until(cluster, [0, 1], 2)


def test_three_intact_disks_and_an_empty_one_of_five_wait_after_a_power_loss():
    """One of the three may be old, with an entry that it shared with the empty and the absent."""
    cluster = Script(5, shards=1)
    for node in cluster.nodes:
        cluster.cut_power(node)
    cluster.empty_disk(cluster.nodes[3])
    waits_until(cluster, [0, 1, 2, 3], 4)


def old_beside_empty(size):
    """After a power loss, an entry that nodes 0, 1 and 2 held is left only on 0, which is off."""
    cluster = Script(size, shards=1)
    cluster.cut(range(3, size), range(size))
    cluster.wait(0.1)
    backup = copy(cluster.nodes[1].disk)
    cluster.commit(0)
    for node in cluster.nodes:
        cluster.cut_power(node)
    cluster.restore_disk(cluster.nodes[1], backup)
    cluster.empty_disk(cluster.nodes[2])
    join(cluster, *range(size))
    return cluster


@pytest.mark.parametrize("size", [4, 5])
def test_that_wait_is_all_that_saves_an_entry_if_one_of_the_disks_is_old(size):
    unwary = Bug("consensus.recovery", "[] if self._is_intact else", "[] if True else")
    with planted(unwary), pytest.raises(Violation):
        go_on(old_beside_empty(size), *range(1, size))

    cluster = old_beside_empty(size)
    with pytest.raises(TimeoutError):
        go_on(cluster, *range(1, size))
    go_on(cluster, 0)


def known_old_disk_of_five(*, is_another_old):
    """Node 0 has a disk that its peers know to be old, 1 and 2 missed an entry, and 4 is off.

    Node 3 has that entry. If its disk is old too, only node 4 has one that came later.
    """
    cluster = Script(5, shards=1)
    first = cluster.nodes[0]
    cluster.kill(first)
    backup = copy(first.disk)
    go_on(cluster, 0)
    cluster.wait(2)
    for node in cluster.pick(1, 2):
        cluster.kill(node)
    assert cluster.within(15, cluster.is_led)
    cluster.commit(0)
    cluster.wait(1)
    later = copy(cluster.nodes[3].disk)
    if is_another_old:
        cluster.commit(0)
    for node in cluster.pick(0, 3, 4):
        cluster.kill(node)
    cluster.restore_disk(first, backup)
    if is_another_old:
        cluster.restore_disk(cluster.nodes[3], later)
    return cluster


def test_no_rule_lets_three_intact_disks_and_an_old_one_of_five_go_on():
    """The four see the same in both histories, so what frees the first loses the second's entry."""
    unwary = Bug("consensus.recovery", "[] if self._is_intact else", "[] if True else")
    with planted(unwary):
        go_on(known_old_disk_of_five(is_another_old=False), 0, 1, 2, 3)
        with pytest.raises(Violation):
            go_on(known_old_disk_of_five(is_another_old=True), 0, 1, 2, 3)

    for is_another_old in False, True:
        cluster = known_old_disk_of_five(is_another_old=is_another_old)
        with pytest.raises(TimeoutError):
            go_on(cluster, 0, 1, 2, 3)
        go_on(cluster, 4)


def test_a_vouch_for_the_three_intact_disks_ends_that_wait():
    cluster = known_old_disk_of_five(is_another_old=False)
    cluster.start(cluster.nodes[0])
    go_on(cluster, 1, 2, 3, vouched=True)
    assert cluster.within(15, lambda: cluster.nodes[0].up)


@open_bug("L11", "a commit was lost")
def test_two_old_disks_of_four_lose_no_commit():
    cluster = Script(4, shards=1)
    backups = committed_without(cluster, 3)
    cluster.kill(cluster.nodes[0])
    for number in 1, 2:
        cluster.restore_disk(cluster.nodes[number], backups[number])
    join(cluster, 1, 2, 3)
    keeps_its_commits(cluster, 1, 2)


@open_bug("L11", "a commit was lost")
def test_an_old_disk_and_an_empty_one_of_three_lose_no_commit():
    cluster = Script(3, shards=1)
    cluster.wait(1)
    backups = committed_without(cluster, 2)
    cluster.restore_disk(cluster.nodes[0], backups[0])
    cluster.empty_disk(cluster.nodes[1])
    join(cluster, 0, 1, 2)
    keeps_its_commits(cluster, 0, 1)


@open_bug("L11", "a commit was lost")
def test_a_machine_that_is_resumed_from_a_snapshot_with_its_memory_loses_no_commit():
    cluster = Script(3, shards=1)
    process = cluster.nodes[1].process
    snapshot = deepcopy(process.replica)
    committed_without(cluster, 2)
    cluster.kill(cluster.nodes[0])
    process.replica = snapshot
    join(cluster, 1, 2)
    keeps_its_commits(cluster)
