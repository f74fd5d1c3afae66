"""`keelhaul chaos` catches each bug in benchmarks/planted-bugs."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
FOLDER = ROOT / "benchmarks/planted-bugs"

pytestmark = [
    pytest.mark.skipif(not shutil.which("patch"), reason="needs patch"),
    pytest.mark.parametrize("patch", sorted(FOLDER.glob("*.patch")), ids=lambda path: path.stem),
]


def test_a_planted_bug_fits_the_source(tmp_path, patch):
    shutil.copytree(ROOT / "src", tmp_path / "src")
    subprocess.run(["patch", "--fuzz", "0", "-p1", "-d", tmp_path, "-i", patch], check=True)
    names = "E9,F821"  # Syntax errors and undefined names.
    subprocess.run([sys.executable, "-m", "ruff", "check", "--select", names, tmp_path], check=True)


@pytest.mark.cluster
@pytest.mark.heavy
@pytest.mark.timeout(600)
def test_a_planted_bug_is_caught(patch):
    env = os.environ | {"PYTHON": sys.executable}
    assert subprocess.run([FOLDER / "run.sh", patch], env=env).returncode == 0
