"""Gathers what the folders hold of one partition, and decides whether the rest may be given up."""

from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from keelhaul.consensus.shard import Shard
from keelhaul.disk.dating import earliest, last_entry_at
from keelhaul.disk.gaps import Sources, set_aside_beside
from keelhaul.disk.opening import open_archive
from keelhaul.jobs.blanking import is_blank
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.records import Accepted
from keelhaul.membership.identity import worker_folder
from keelhaul.peers.protocol import OLDEST
from keelhaul.recover import survivors as reading
from keelhaul.recover.merging import Merger
from keelhaul.recover.survivors import Survivor
from keelhaul.storage import files, log
from keelhaul.storage.archive import Archive
from keelhaul.storage.errors import StorageError, noting_read_errors
from keelhaul.storage.old_formats.catalog import unconverted


class Findings(msgspec.Struct):
    """Of one partition."""

    # Where its newest logs were. Empty if no folder had an entry.
    logs: list[str]
    last_entry_at: float
    # By shard: all that is known to have ended. No folder has the gaps of it for sure.
    ended: list[Coverage]
    unreadable_jobs: list[str]
    unreadable_logs: list[str]
    damaged_logs: list[str] = []
    # Unfinished in a log that is so old that they may since have ended and expired.
    doubtful_jobs: list[str] = []
    # The newest peer protocol that its logs have reached.
    protocol: int = OLDEST
    # Whether the folder may since have been changed for good, so that it no longer shows all this.
    is_settled: bool = True
    # Unfinished in the log, but known to have ended, though their rows may have expired.
    ended_jobs: set[str] = set()
    # Set-aside folders that were left out, as they may be another cluster's.
    foreign_folders: list[str] = []


class Salvage:
    def __init__(
        self,
        survivors: Sequence[Survivor],
        partition: int,
        archive: Archive,
        sources: Sources,
        read_errors: list[int | None],
        *,
        force: bool,
    ) -> None:
        self.archive, self._sources = archive, sources
        self._partition, self._read_errors, self._force = partition, read_errors, force
        self._workers = [w for each in survivors for w in reading.workers_of(each, partition)]
        folder = self._workers[0] / "archive"
        with noting_read_errors() as self._log_errors:
            by_shard = reading.logs_of(survivors, partition)
        logs = [each for worker in self._workers for each in reading.log_folders(worker)]
        self._unread_logs = [str(each) for each in logs if not log.can_be_read(each)]
        self._require_readable_logs()
        for number, held in archive.archived().items():
            if by_shard[number][0].shard.contradicts((held.term, held.through)):
                raise reading.differing(by_shard[number][0].folder, folder)

        merger, copies = Merger(archive, sources), [[c.shard for c in each] for each in by_shard]
        self.shards: list[Shard] = [each[0] for each in copies]
        self._ended = list(map(merger.fill, copies))
        pairs = zip(self.shards, self._ended, strict=True)
        ended_jobs = {job_id for pair in pairs for job_id in _ended_jobs(*pair, sources)}
        self.findings = Findings(
            sorted({str(each[0].folder) for each in by_shard if each[0].shard.log.last_index}),
            earliest([last_entry_at(shard, folder) for shard in self.shards]),
            self._ended,
            [job_id for each in copies for job_id in merger.mend(each)],
            self._unread_logs,
            [str(each) for each in logs if log.ends_at_damage(each)],
            [each for shard in self.shards for each in _doubtful_jobs(shard, archive, ended_jobs)],
            max(shard.membership.protocol for shard in self.shards),
            is_settled=False,
            ended_jobs=ended_jobs,
            foreign_folders=[
                str(w) for each in survivors for w in reading.foreign_workers(each, partition)
            ],
        )
        self.require_nothing_hidden()

    def give_up_gaps(self) -> None:
        """Closes them with whatever damaged files still show. That cannot be undone."""
        for shard, ended in zip(self.shards, self._ended, strict=True):
            for run in self._sources.closing_runs(shard, ended.through, ended.term):
                if self._read_errors:
                    self.require_nothing_hidden()
                self.archive.store_at_length(run)
        self.archive.seal()

    def require_nothing_hidden(self) -> None:
        """Raises if a read error so far may have hidden a job, unless the recovery is forced."""
        if self._force:
            return
        has_gaps = any(ended.gaps for ended in self._ended)
        # Only a whole log shows how far the archive beside it may reach.
        needed = [each for each in self._workers if has_gaps or not log.is_whole(each / "log")]
        if self.findings.unreadable_jobs:
            # Any other folder may have the text of those.
            needed += [each for each in self._workers[1:] if each not in needed]
        others = [each for each in self._workers if each not in needed]
        # An error that has passed may have struck anywhere.
        has_passed = bool(self._read_errors) and all(map(_archives_can_be_read, others))
        if has_passed or not all(map(_archives_can_be_read, needed)):
            raise hidden_jobs(f"An archive of partition {self._partition}")

    def _require_readable_logs(self) -> None:
        if (self._log_errors or self._unread_logs) and not self._force:
            raise hidden_jobs(
                ", ".join(self._unread_logs) or f"A log of partition {self._partition}"
            )


@contextmanager
def salvaged(survivors: Sequence[Survivor], partition: int, *, force: bool) -> Iterator[Salvage]:
    """Copies ended jobs into the first folder, which stays fit for the old cluster too."""
    own = worker_folder(survivors[0].folder, partition) / "archive"
    with noting_read_errors() as errors, closing(open_archive(own, dispensable=True)) as archive:
        archive.abandon_damaged(check_first=True)
        # Sealing ends a conversion. It also cuts off a damaged tail, in which there may be rows.
        if archive.is_converting:
            archive.seal()
        workers = [worker for each in survivors for worker in reading.workers_of(each, partition)]
        others = [each for worker in workers for each in _archives(worker)]
        others = [each for each in others if each not in (own, unconverted(own))]
        with Sources(archive, others) as sources:
            yield Salvage(survivors, partition, archive, sources, errors, force=force)


def hidden_jobs(place: str) -> StorageError:
    return StorageError(
        f"{place} gives read errors, and may hold jobs that no other does. Run this again once the "
        "disk reads, or add --force to give them up"
    )


def _unfinished(shard: Shard) -> Iterator[tuple[Accepted, float]]:
    """The jobs that may be so at the end of the log, and when each was accepted."""
    firsts = [history[0] for history in shard.ledger.live.values()]
    for entry in firsts + shard.log.after(shard.commit):
        if isinstance(entry.record, Accepted) and not is_blank(entry):
            yield entry.record, entry.time_s


def _ended_jobs(shard: Shard, ended: Coverage, sources: Sources) -> list[str]:
    """A job that ended in a gap would be lost, so beside one they all run again."""
    known = [each for each in sources.outlasting(shard) if each.index <= ended.whole_through]
    return [
        job.job_id
        for job, accepted_s in _unfinished(shard)
        if any(each.has_ended(job.key_hash, accepted_s) for each in known)
    ]


def _doubtful_jobs(shard: Shard, archive: Archive, known: set[str]) -> list[str]:
    if archive.expired(shard.number) <= shard.log.last_index:
        return []
    jobs = [job for job, _ in _unfinished(shard) if job.job_id not in known]
    ended = archive.likely_indexes({job.key_hash for job in jobs})
    return [job.job_id for job in jobs if job.key_hash not in ended]


def _archives(worker: Path) -> list[Path]:
    folder = worker / "archive"
    present = [each for each in (folder, unconverted(folder)) if each.is_dir()]
    return present + set_aside_beside(folder)


def _archives_can_be_read(worker: Path) -> bool:
    patterns = "catalog*", "progress", "manifest*", "rows/*", "segments/*"
    return files.can_be_read(
        path for each in _archives(worker) for pattern in patterns for path in each.glob(pattern)
    )
