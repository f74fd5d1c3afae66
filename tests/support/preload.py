"""C libraries that stand between a node and the kernel, so that the node itself runs unchanged."""

import shutil
import subprocess
from pathlib import Path

import pytest


def compiled(name, folder):
    """Builds `name`.c from this directory, and returns the path to put in LD_PRELOAD."""
    if not shutil.which("cc"):
        pytest.skip("needs a C compiler")
    library = folder / f"{name}.so"
    if not library.exists():
        source = Path(__file__).with_name(f"{name}.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", library, source, "-ldl"], check=True)
    return str(library)
