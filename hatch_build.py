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
        # A node that starts from this folder meanwhile must find a whole module.
        module, draft = Path(self.root, MODULE), Path(self.root, f"_inlet.{os.getpid()}.so")
        try:
            subprocess.run([*compiler, *options, SOURCE, "-o", draft], cwd=self.root, check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            # An older module must not stay in use.
            module.unlink(missing_ok=True)
            self.app.display_warning(f"Streams will be read without the module in C: {error}")
        else:
            draft.replace(module)
            build_data.update(pure_python=False, infer_tag=True)
            build_data["artifacts"].append(MODULE)
