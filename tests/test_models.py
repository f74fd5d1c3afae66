"""The quick cases of the Spin models. `python spec/check.py --full` runs the rest."""

import shutil
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "spec"))
from cases import CASES
from check import search


@pytest.mark.simulation
@pytest.mark.skipif(not (shutil.which("spin") and shutil.which("cc")), reason="needs spin and cc")
@pytest.mark.parametrize("case", [c for c in CASES if not c.large], ids=lambda case: case.name)
def test_a_model_holds_and_fails_without_each_safeguard(case):
    as_it_must, outcome = search(case)
    assert as_it_must, outcome
