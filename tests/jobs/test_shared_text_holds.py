"""How far back the disks must keep rows, for the text that later jobs share."""

import pytest

from keelhaul.jobs.records import Place
from keelhaul.jobs.shared_text import SharedText, SharedTextImage


def place(began_s):
    return Place(b"tree", b"", began_s)


@pytest.mark.parametrize(
    ("ended_by_s", "through_s"), [(5, 5), (29, 10), (30, 20), (40, 40), (70, 50)]
)
def test_rows_stay_for_live_jobs_and_for_those_that_ended_later(ended_by_s, through_s):
    text = SharedText(SharedTextImage(), ())
    for began_s in 10, 20, 50:
        text.note_accepted(place(began_s))
    text.note_ended(place(10), 30)
    text.note_ended(place(20), 40)
    assert through_s - 0.001 < text.unneeded_through_s(ended_by_s) <= through_s
    assert text.unneeded_through_s(29) < 10
    assert text.unneeded_through_s(ended_by_s) == text.expire(ended_by_s)
