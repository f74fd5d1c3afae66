"""The package works away from its checkout. Opt in with KEELHAUL_TEST_INSTALL=1; it downloads."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

pytestmark = pytest.mark.skipif(
    not os.environ.get("KEELHAUL_TEST_INSTALL"), reason="set KEELHAUL_TEST_INSTALL=1"
)


@pytest.mark.cluster
@pytest.mark.timeout(900)
@pytest.mark.parametrize("source", ["wheel", "git"])
def test_it_installs_and_runs_the_demo(tmp_path, source):
    def run(*command):
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    run(sys.executable, "-m", "venv", "venv")
    programs, package = tmp_path / "venv/bin", f"git+{ROOT.as_uri()}"
    if source == "wheel":
        run(programs / "pip", "wheel", "--no-deps", ROOT)
        (package,) = tmp_path.glob("keelhaul-*.whl")
    run(programs / "pip", "install", package)
    # Listing the commands imports each, so it also finds a dependency that is not declared.
    assert "demo" in run(programs / "keelhaul", "--help")
    assert "completed" in run(programs / "keelhaul", "demo")
