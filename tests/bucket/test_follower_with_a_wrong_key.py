"""B172, B175: the status names any node that cannot use the bucket (docs/bucket.md)."""

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, alerts
from support.machines import machines_in
from support.waiting import within

from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [NEEDS_WEED, pytest.mark.heavy, pytest.mark.idle]


@pytest.mark.parametrize("setting", ["secret_key", "url"])
def test_a_follower_is_named_before_it_needs_the_bucket_and_until_it_is_mended(tmp_path, setting):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        archive = seaweed.settings(local_s=3600.0)
        with machines_in(tmp_path, 3, archive=archive) as m:
            m.completed("n1", 5)
            assert within(60, lambda: any("/claims/" in n for n in Bucket.of(archive).names("")))
            node = m.follower()

            def is_named():
                return any(node in each for each in alerts(m, "n1"))

            assert not is_named()
            mistyped = {setting: getattr(archive, setting) + "x"}
            m.file(m.founders, archive=replace(archive, **mistyped))
            m.reload(node)
            assert within(60, is_named)
            m.file(m.founders, archive=archive)
            m.reload(node)
            assert within(60, lambda: not is_named())
