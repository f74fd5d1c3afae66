"""Compiles the one module in C, if this machine can. Keelhaul runs without it, more slowly."""

import os
import shlex
import subprocess
import sysconfig
import zlib
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

SOURCE = "src/keelhaul/backends/_inlet.c"
MODULE = "src/keelhaul/backends/_inlet.abi3.so"


class CompileModule(BuildHookInterface):
    def initialize(self, version, build_data):
        compiler = shlex.split(os.environ.get("CC", "cc"))
        options = ["-O2", "-shared", "-fPIC", "-I", sysconfig.get_path("include")]
        options.append(f"-DSOURCE_CRC={zlib.crc32(Path(self.root, SOURCE).read_bytes())}")
        # If the compiler fails, an older module must not stay in use.
        Path(self.root, MODULE).unlink(missing_ok=True)
        try:
            subprocess.run([*compiler, *options, SOURCE, "-o", MODULE], cwd=self.root, check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            self.app.display_warning(f"Streams will be read without the module in C: {error}")
        else:
            build_data.update(pure_python=False, infer_tag=True)
            build_data["artifacts"].append(MODULE)
