"""One bounded part of a list of an archive's jobs."""

import math
import time
from collections.abc import Mapping
from functools import partial
from itertools import islice
from operator import itemgetter
from typing import Any, NamedTuple

import msgspec

from keelhaul.jobs.view import JobSummary
from keelhaul.storage.archive import index
from keelhaul.storage.archive.segment import Info, Segment
from keelhaul.storage.archive.stub import Listed, together
from keelhaul.storage.archive.view import View

_SEGMENTS_A_CALL = 32
# A rare tenant has a job or two in each stub, and each takes several requests in a row.
_STUBS_AT_ONCE, _STUBS_FOR_S = 24, 1.0
_LISTS_A_STUB = 64


class Listing(msgspec.Struct, frozen=True, array_like=True):
    jobs: list[JobSummary]
    # Where the next call goes on. None if no job is left.
    before: tuple[float, str] | None


class Filters(NamedTuple):
    """None leaves one out."""

    tenant: str | None
    workflow: str | None = None
    tag_key: bytes | None = None
    failed: bool | None = None
    # Whether the key is a `Mark`'s. Only the tenant then narrows the list further.
    is_mark: bool = False

    def segments(self, view: View) -> set[Segment]:
        """Those that may have such a job."""
        if self.is_mark and self.tag_key:
            return view.having([index.key_term(self.tag_key)])
        outcomes = [each for each in (False, True) if self.failed in (None, each)]
        found = view.having([index.filter_term(*self[:2], each) for each in outcomes])
        return found & view.having([index.key_term(self.tag_key)]) if self.tag_key else found


class Search:
    def __init__(
        self,
        view: View,
        filters: Filters,
        start: tuple[float, str],
        limit: int,
        expired: Mapping[int, tuple[int, float]],
    ) -> None:
        """`expired` has, by shard, the index and the time through which rows have expired."""
        self._view, self._filters, self._expired = view, filters, expired
        self._start, self._limit, self._floor = start, limit, -math.inf
        by_tenant, by_workflow, by_tag = (each is not None for each in filters[:3])
        self._sql = index.listing(
            filters.failed,
            by_tenant=by_tenant,
            by_workflow=by_workflow,
            by_tag=by_tag,
            is_mark=filters.is_mark,
        )

    def run(self) -> Listing:
        # An open segment's changes as it grows.
        infos = [(segment.info, segment) for segment in self._filters.segments(self._view)]
        infos = [each for each in infos if self._may_have_any(*each)]
        newest = {segment: self._newest(info, segment) for info, segment in infos}
        infos.sort(key=lambda each: -newest[each[1]])
        found, fetched, until = list[Any](), dict[Segment, list[Any]](), -math.inf
        for asked, (info, segment) in enumerate(infos):
            if newest[segment] < self._floor:
                break
            ceiling = math.nextafter(newest[segment], math.inf)
            is_far = self._needs_bucket(segment) and segment not in fetched
            # It stops before the first stub too, since the caller may have enough without that.
            is_done = (
                time.monotonic() > until if is_far else asked - len(fetched) >= _SEGMENTS_A_CALL
            )
            if is_done and ceiling < self._start[0]:
                return Listing(_summaries([j for j in found if j[0] >= ceiling]), (ceiling, ""))
            if is_far:
                until = until if fetched else time.monotonic() + _STUBS_FOR_S
                if segment.uploaded().is_at_hand:
                    # It takes no request, so there is no wait for others to share.
                    count = 0
                elif len(found) < self._limit:
                    # As many as would fill the list, by what those before them gave.
                    count = len(fetched) * (self._limit - len(found)) // max(len(found), 1)
                else:
                    count = _STUBS_AT_ONCE
                later = [each for _, each in infos[asked + 1 :] if newest[each] >= self._floor]
                stubs = filter(self._needs_bucket, later)
                wave = [segment, *islice(stubs, min(count, _STUBS_AT_ONCE - 1))]
                answers = together(
                    [(partial(self._uploaded, s), s.uploaded().is_at_hand) for s in wave]
                )
                fetched.update(zip(wave, answers, strict=True))
            values = *self._filters[:3], *self._start, self._floor, *self._expired[info.shard]
            found += segment.query(self._sql, *values, self._limit) if info.rows else []
            if uploaded := fetched.get(segment):
                # A remade upload may have gained a row that the stub had to keep.
                found = list({job[1]: job for job in found + uploaded}.values())
            found = sorted(found, key=itemgetter(0, 1), reverse=True)[: self._limit]
            if len(found) == self._limit:
                self._floor = found[-1][0]
        return Listing(_summaries(found), found[-1][:2] if len(found) == self._limit else None)

    def _may_have_any(self, info: Info, segment: Segment) -> bool:
        if (
            not (info.rows or self._needs_bucket(segment))
            or self._newest(info, segment) == -math.inf
        ):
            return False
        row, ended_s = self._expired[info.shard]
        is_kept = info.last_index > row and info.last_ended_s > ended_s
        return is_kept and info.first_created_at <= min(self._start[0], info.last_created_at)

    def _needs_bucket(self, segment: Segment) -> bool:
        known = self._known(segment)
        return bool(segment.info.uploads) if known is None else known.needs_bucket

    def _newest(self, info: Info, segment: Segment) -> float:
        """None of its jobs on this list is newer.

        A batch may end over hundreds of stubs, beside newer jobs. So each call keeps what it has
        learned of them, and the next gets further.
        """
        known = self._known(segment)
        return info.last_created_at if known is None else known.newest

    def _known(self, segment: Segment) -> Listed | None:
        known = segment.listed.get(self._filters)
        return known if known is not None and self._start <= known.before else None

    def _uploaded(self, stub: Segment) -> list[Any]:
        """Enough of its uploads' jobs that no deletion hides."""
        info, uploaded, most = stub.info, stub.uploaded(), self._limit
        row, ended_s = self._expired[info.shard]
        values = (
            *self._filters[:3],
            *self._start,
            -math.inf,
            row,
            max(ended_s, uploaded.expired_s),
        )
        while True:
            jobs = uploaded.query(self._sql, *values, most)
            deleted = self._view.deleted_among(stub, [job[5:] for job in jobs])
            if most - len(deleted) >= self._limit or len(jobs) < most:
                break
            most = self._limit + 4 * len(deleted)
        kept = [job for job in jobs if job[6] not in deleted]
        if ended_s < info.first_ended_s:
            own = stub.query(self._sql, *values[:-1], ended_s, 1) if info.rows else []
            newest = max([job[0] for job in kept + own], default=-math.inf)
            self._remember(stub, Listed(self._start, newest, bool(kept)))
        return kept

    def _remember(self, stub: Segment, found: Listed) -> None:
        known = self._known(stub)
        if stub.info.last_created_at < found.before[0]:
            found = found._replace(before=(math.inf, ""))
        elif known is not None and known.newest < found.before[0]:
            found = found._replace(before=known.before)
        others = [each for each in stub.listed.items() if each[0] != self._filters]
        stub.listed = dict([(self._filters, found), *others][:_LISTS_A_STUB])


def _summaries(found: list[Any]) -> list[JobSummary]:
    return [
        JobSummary(job_id, "failed" if failed else "completed", tenant or "", created_at, workflow)
        for created_at, job_id, failed, tenant, workflow, *_ in found
    ]
