"""The folders that are left of a cluster, and the logs that they hold."""

import os
import socket
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from keelhaul.config.schema import split_address
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.membership import Membership, count_of_term
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.replay import replay
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.coverage import Coverage
from keelhaul.membership.data_folder import is_unused_backup, split_drafts
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout, Identity, read_identity, worker_folder
from keelhaul.membership.worker_label import label, labelled_cluster
from keelhaul.storage import files
from keelhaul.storage.backup import is_cut_short
from keelhaul.storage.errors import Damaged, WrongFolder
from keelhaul.storage.log import ends_at_damage, read_intact
from keelhaul.storage.old_formats.database import remove_idle_files

_ANSWER_S = 2.0


class Survivor(NamedTuple):
    folder: Path
    identity: Identity
    layout: ClusterLayout


class LogCopy(NamedTuple):
    folder: Path
    shard: Shard


def read_survivor(folder: Path) -> Survivor:
    try:
        identity = read_identity(folder, mends=True)
    except Damaged as error:
        raise Damaged(f"{error}. Recover another folder, and give this one with --from") from None
    if identity is None or identity.layout is None:
        hint = "; `keelhaul up` keeps one for each node inside it" * any(folder.glob("*/identity"))
        raise WrongFolder(f"{folder} is not the folder of a node that has joined a cluster{hint}")
    return Survivor(folder, identity, identity.layout)


def read_others(own: Survivor, folders: Iterable[Path], *, force: bool) -> list[Survivor]:
    """One that has lost its identity is read under that of `own`."""
    known, nameless = [own], list[Path]()
    for folder in folders:
        try:
            known.append(read_survivor(folder))
        except (OSError, Damaged, WrongFolder):
            if not worker_folder(folder, 0).is_dir():
                raise
            nameless.append(folder)
    others = known[1:] + [_identified(folder, known, force=force) for folder in nameless]
    for other in others:
        require_same_cluster(own, other)
        if not force and is_unused_backup(other.folder) and is_cut_short(other.folder):
            raise WrongFolder(
                f"The backup {other.folder} is incomplete. Copy it again, or add --force to go on "
                "with what it has"
            )
    return others


def _identified(folder: Path, known: list[Survivor], *, force: bool) -> Survivor:
    """Terms are drawn at random, so two logs that have committed the same are of one cluster."""
    identity = max((each.identity for each in known), key=lambda each: each.current.version)
    log = read_log(identity, worker_folder(folder, 0) / "log")[0]
    terms = {term for copy in logs_of(known, 0)[0] for term in _drawn_terms(copy.shard)}
    if not force and terms.isdisjoint(_drawn_terms(log)):
        raise WrongFolder(
            f"{folder} has no identity that can be read, and its log does not show that it belongs "
            "to this cluster. If you are sure that it does, add --force"
        )
    if log.membership.version > identity.current.version:
        identity = identity.with_membership(log.membership)
    if not force and (worker_folder(folder, identity.generations.opened) / "archive").exists():
        raise WrongFolder(
            f"{folder} has no identity that can be read, and more partitions than any log or "
            "identity knows of. Add --force to give those up"
        )
    return Survivor(folder, identity, known[0].layout)


def _drawn_terms(shard: Shard) -> set[int]:
    terms = shard.committed[0], *(first for first, _, _ in shard.lineage.spans)
    return {term for term in terms if count_of_term(term) > 0}


@contextmanager
def held_still(others: Sequence[Survivor]) -> Iterator[None]:
    """Keeps nodes off these folders, and leaves a backup among them as it was."""
    with ExitStack() as stack:
        # No node runs on a folder that it cannot write, such as a backup on a read-only mount.
        for other in filter(lambda other: os.access(other.folder, os.W_OK), others):
            stack.callback(os.close, files.lock_folder(other.folder))
            for archive in other.folder.glob("worker-*/archive"):
                if is_unused_backup(other.folder):
                    stack.callback(remove_idle_files, archive)
        yield


def require_same_cluster(own: Survivor, other: Survivor) -> None:
    if other.layout.id in own.layout.former_ids:
        raise WrongFolder(
            f"{own.folder} has been recovered already, as cluster {own.layout.id.hex()}, and can "
            f"take in nothing from before that, such as {other.folder}"
        )
    if other.layout.id != own.layout.id:
        raise WrongFolder(
            f"{other.folder} belongs to cluster {other.layout.id.hex()}, and {own.folder} to "
            f"{own.layout.id.hex()}"
        )
    if other.layout.partitions != own.layout.partitions or split_drafts(other.folder):
        raise WrongFolder(
            f"{other.folder} and {own.folder} are not split alike. Leave one out, or finish "
            "`keelhaul repartition` on it under 0.5.0"
        )


def generations_of(survivors: Sequence[Survivor]) -> tuple[int, ...]:
    """Each number of partitions that any folder knows of, also one that was only being founded."""
    found = [each.identity.generations for each in survivors]
    # A node whose disk is full may have been unable to save its identity.
    first = survivors[0].layout.partitions
    found += [Generations.of(first, copy.shard.membership) for copy in logs_of(survivors, 0)[0]]
    known = max(found, key=lambda each: each.opened)
    return tuple(dict.fromkeys([*known.counts, known.opened]))


def answering_majority(survivors: Sequence[Survivor]) -> list[str]:
    """The old voters whose peer ports take a connection, if they are a majority.

    Only the cluster's secret could tell more of them, and the folders do not hold it.
    """
    identities = sorted((each.identity for each in survivors), key=lambda i: i.current.version)
    membership = identities[-1].current
    # A machine may have been replaced with no change of membership, so each address is tried.
    places = {
        (node, each.peers.get(membership.members[node].name))
        for each in identities
        for node in membership.voters
    }
    with ThreadPoolExecutor(len(places)) as threads:
        answers = zip(places, threads.map(_answers, [peer for _, peer in places]), strict=True)
    answering = {node for (node, _), does_answer in answers if does_answer}
    return membership.names(answering) if membership.is_quorum(answering) else []


def logs_of(survivors: Sequence[Survivor], partition: int) -> list[list[LogCopy]]:
    """By shard: every copy, as far as it is intact, with the newest first."""
    by_folder = [
        [LogCopy(worker if worker.suffix else each.folder, s) for s in read_log(each.identity, log)]
        for each in survivors
        for worker in workers_of(each, partition)
        for log in log_folders(worker)
    ]
    return list(map(newest_first, zip(*by_folder, strict=True)))


def newest_first(copies: Iterable[LogCopy]) -> list[LogCopy]:
    """The first has all that the others know to be committed, or this raises."""
    ordered = sorted(copies, key=lambda c: (c.shard.log.position, c.shard.commit), reverse=True)
    for other in ordered:
        if not _holds_commits_of(ordered[0].shard, other.shard):
            raise differing(ordered[0].folder, other.folder)
    return ordered


def replayed(founding: Membership, count: int, payloads: Iterable[bytes]) -> list[Shard]:
    """A shard whose records were cut off from their checkpoint is empty."""
    outbox = Outbox()
    shards = [Shard(number, founding, Coverage(), outbox) for number in range(count)]
    last = replay(payloads, shards, outbox, Limits())
    return [
        shard
        if last and shard.log.position == last.durable.position(shard.number)
        else Shard(shard.number, founding, Coverage(), outbox)
        for shard in shards
    ]


def differing(one: Path, other: Path) -> WrongFolder:
    return WrongFolder(
        f"{one} and {other} hold different histories, since the cluster once went on from an old "
        "disk. Give only the folders of the one that you want"
    )


def workers_of(survivor: Survivor, partition: int) -> list[Path]:
    """Its folder for the partition, and any of this cluster's that it set aside on joining."""
    worker = worker_folder(survivor.folder, partition)
    own: set[bytes | None] = {survivor.layout.id}
    # Release 0.6.0 wrote no label. After a recovery, such a folder may be of the old cluster.
    if not survivor.layout.former_ids:
        own.add(None)
    return [
        worker,
        *(each for each in files.copies_set_aside(worker) if labelled_cluster(each) in own),
    ]


def foreign_workers(survivor: Survivor, partition: int) -> list[Path]:
    worker, *taken = workers_of(survivor, partition)
    return [each for each in files.copies_set_aside(worker) if each not in taken]


def settle_doubtful_workers(
    survivor: Survivor, partition: int, named: Sequence[Path], *, force: bool
) -> None:
    """To take such a folder can lose jobs, and so can leaving it out. Only the operator knows."""
    for worker in foreign_workers(survivor, partition):
        if labelled_cluster(worker) is None and worker.resolve() in named:
            label(worker, survivor.layout.id)
        if labelled_cluster(worker) is None and not force:
            raise WrongFolder(
                f"{worker} may hold jobs of this cluster, or be from before its last recovery. If "
                f"that folder has been in use since then, add --from {worker}. If not, move it "
                f"out of {survivor.folder}"
            )


def set_aside_among(folders: Sequence[Path]) -> list[Path]:
    inner = [each for each in folders if each.parent in folders]
    return [each for each in inner if each in files.copies_set_aside(each.with_suffix(""))]


def log_folders(worker: Path) -> list[Path]:
    """A start sets the whole log aside if its manifest is damaged, though that may be mended."""
    set_aside = files.copies_set_aside(worker / "log" / "segments")
    whole = [each for each in set_aside if not ends_at_damage(each)]
    return [worker / "log", *worker.glob("log.unread"), *whole]


def read_log(identity: Identity, log: Path) -> list[Shard]:
    return replayed(identity.founding, identity.shards, read_intact(log, mends=True))


def _holds_commits_of(newest: Shard, other: Shard) -> bool:
    term, index = other.committed
    if index <= newest.commit:
        return term <= newest.committed[0] and not newest.contradicts(other.committed)
    return index <= newest.log.last_index and newest.log.at(index).term == term


def _answers(peer: str | None) -> bool:
    if not peer:
        return False
    try:
        socket.create_connection(split_address(peer), _ANSWER_S).close()
    except OSError:
        return False
    return True
