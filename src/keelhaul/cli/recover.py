"""`keelhaul recover`: go on from what is left after most disks are lost."""

import os
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import click

from keelhaul.cli._copying import all_or_nothing, give_to_owner
from keelhaul.disk.dating import as_of, earliest, in_utc
from keelhaul.membership.data_folder import finish_split
from keelhaul.recover.recovery import Recovery, recover
from keelhaul.recover.salvage import Findings
from keelhaul.recover.survivors import read_survivor
from keelhaul.storage.files import LOCK_NAME, lock_folder

_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path)
_JOBS_SHOWN = 10


@click.command()
@click.option("--data", required=True, type=_FOLDER, help="A stopped node's or a restored folder.")
@click.option(
    "--from",
    "sources",
    multiple=True,
    type=_FOLDER,
    help="Another such folder of the same cluster, or a backup. Its jobs stay as they are. "
    "Give all that there are.",
)
# Lets a recovery go on that would be refused. It is off because it can leave two clusters, or lose
# jobs: use it for a rehearsal, or when no better copy exists. See journal/recover.md.
@click.option(
    "--force",
    is_flag=True,
    help="Go on although most of the old nodes answer, or read errors may hide jobs.",
)
# Lets the node start although the bucket is gone. It is off because a key can have two jobs if the
# bucket comes back. See journal/bugs/W194-one-key-two-jobs-with-a-bucket.md.
@click.option(
    "--without-bucket",
    is_flag=True,
    help="The bucket's jobs are gone for good, so the node's first start need not read it.",
)
def command(data: Path, sources: tuple[Path, ...], force: bool, without_bucket: bool) -> None:
    """After most disks are lost, make one folder the only node of a cluster with a new id.

    It takes the newest log and every ended job that the given folders hold. Jobs keep their ids and
    keys. It may be interrupted and repeated.
    """
    with all_or_nothing("This run did not finish."), ExitStack() as held:
        # Before the lock, which would leave a file in a folder that is not a node's.
        read_survivor(data)
        had_lock = (data / LOCK_NAME).exists()
        held.callback(os.close, lock_folder(data))
        held.callback(give_to_owner, data, made_its_lock=not had_lock)
        finish_split(data, read_survivor(data).layout.partitions)
        recovery = recover(data, sources, force=force, without_bucket=without_bucket)
    click.echo("\n".join(_report(data, recovery)))


def _report(data: Path, recovery: Recovery) -> Iterator[str]:
    name, cluster_id = recovery.name, recovery.cluster_id.hex()
    yield f"{data} is now node {name} of a new cluster, whose id is {cluster_id}."
    yield _extent(recovery.partitions)
    yield "In each partition, any later jobs are lost, and any later deletions are undone."
    for number, found in enumerate(recovery.partitions):
        yield from (f"Partition {number}: {line}" for line in _findings(found))
    yield ""
    yield f'1. Start {name} with a file that lists it alone, and has cluster.id = "{cluster_id}".'
    yield "   Its keys come from that file."
    if recovery.awaits_bucket:
        yield "   It must have [archive], since this start reads keys from the bucket."
    yield "   Issued keys and paid models are suspended until `keelhaul apply`."
    yield "2. Start the other nodes on empty folders, and add them with `keelhaul reconfigure`."
    yield "3. Run `keelhaul apply`, restart the runners, and have feed readers drop their cursors."
    yield "4. With [archive], run `keelhaul adopt-bucket` once all the old machines are stopped."


def _extent(partitions: list[Findings]) -> str:
    if any(_has_lost_its_time(found) for found in partitions):
        return "A partition has lost its log, so unfinished jobs of any age may be lost."
    at = earliest(found.last_entry_at for found in partitions)
    if at > 0 and len(partitions) > 1:
        return f"{as_of(at)}, in the partition that ends first."
    return f"{as_of(at)}."


def _has_lost_its_time(found: Findings) -> bool:
    is_cut = not found.logs or bool(found.damaged_logs or found.unreadable_logs)
    return is_cut and found.last_entry_at == 0


def _findings(found: Findings) -> Iterator[str]:
    if found.logs and found.last_entry_at > 0:
        yield f"took the log of {', '.join(found.logs)}, up to {in_utc(found.last_entry_at)}."
    elif found.logs:
        yield f"took the log of {', '.join(found.logs)}, which has no job to date it by."
    else:
        yield "no folder has an entry of its log, so any unfinished jobs are lost."
    for folder in found.foreign_folders:
        yield f"{folder} was left out, since nothing shows it to be of this cluster."
    for log in found.damaged_logs:
        yield f"{log} is damaged, so only what came before that was looked at."
    for log in found.unreadable_logs:
        yield f"{log} gives read errors, so only what came before those was looked at."
    for after, through in (gap for ended in found.ended for gap in ended.gaps):
        yield (
            f"there is a gap from entry {after + 1:,} to {through:,}, which no folder has intact. "
            "The endings and deletions in it are lost, unless a damaged file still showed them."
        )
    if jobs := found.unreadable_jobs:
        yield f"no folder can read {_some(jobs)}. Each answers 503 until it reads or is deleted."
    if jobs := found.doubtful_jobs:
        yield (
            f"that log is older than the retention, so {_some(jobs)} may since have ended or been "
            "deleted. They are unfinished again."
        )


def _some(jobs: list[str]) -> str:
    return ", ".join(jobs[:_JOBS_SHOWN]) + " and more" * (len(jobs) > _JOBS_SHOWN)
