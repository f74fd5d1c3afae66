"""Clusters as each disk format left them. Never regenerate one: add one for each new format."""

from pathlib import Path

import pytest
from support.stored_cluster import check


@pytest.mark.parametrize(
    ("disk_format", "from_backups"), [(1, False), (1, True), (2, False), (2, True)]
)
def test_it_opens_whole(tmp_path, disk_format, from_backups):
    packed = Path(__file__).with_name(f"cluster_format_{disk_format}.tar.xz")
    check(packed, tmp_path, from_backups=from_backups)
