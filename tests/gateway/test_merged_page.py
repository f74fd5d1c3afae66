import random
from itertools import chain

import pytest

from keelhaul.gateway.sending.merged_page import merged_page
from keelhaul.gateway.serving.listing import newest, position
from keelhaul.jobs.view import JobSummary
from keelhaul.peers.requests import ListJobs


async def merge(partitions, limit):
    """The page, and how many jobs the partitions gave for it."""
    given = []

    async def page_of(number, query):
        older = [
            j for j in partitions[number] if query.before is None or position(j) < query.before
        ]
        given.extend(page := newest(older, query.limit))
        return page

    page = await merged_page(ListJobs(None, None, None, limit), len(partitions), page_of)
    return page, len(given)


def spread(count, weights, draws):
    partitions = [[] for _ in weights]
    for number in range(count):
        # Many share a time, so that ids decide their order.
        job = JobSummary(f"job_{number}", "completed", "", float(draws.randrange(count)), None)
        draws.choices(partitions, weights)[0].append(job)
    return partitions


@pytest.mark.parametrize("seed", range(40))
async def test_the_page_has_the_newest_jobs_however_unevenly_they_are_spread(seed):
    draws = random.Random(seed)
    weights = [draws.choice([0.01, 1, 30]) for _ in range(draws.choice([1, 2, 4, 16]))]
    partitions, limit = spread(draws.choice([5, 90, 700]), weights, draws), draws.randint(1, 300)
    page, _ = await merge(partitions, limit)
    assert page == sorted(chain(*partitions), key=position)[::-1][:limit]


async def test_sixteen_partitions_give_under_two_pages_between_them():
    page, given = await merge(spread(20_000, [1] * 16, random.Random(1)), 1000)
    assert len(page) == 1000 and given < 2000
