"""Clusters as each disk format left them. Never regenerate one: add one for each new format."""

from pathlib import Path

import pytest
from support.stored_cluster import check


@pytest.mark.parametrize("from_backups", [False, True])
@pytest.mark.parametrize("disk_format", [1, 2, 3])
def test_it_opens_whole(tmp_path, disk_format, from_backups):
    packed = Path(__file__).with_name(f"cluster_format_{disk_format}.tar.xz")
    check(packed, tmp_path, from_backups=from_backups)
