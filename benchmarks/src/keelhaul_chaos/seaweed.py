"""A real SeaweedFS on loopback, as an S3 bucket for tests and benchmarks."""

import json
import os
import secrets
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from keelhaul.config.schema import ArchiveSettings
from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import Child
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import BucketError

# conda-forge has it, as `seaweedfs`.
WEED = os.environ.get("KEELHAUL_WEED") or shutil.which("weed")
_START_S = 120.0


@dataclass
class Seaweed:
    endpoint: str
    secret_key: str
    # The process that speaks S3. Pause it for an outage in which nothing answers.
    gateway: Child

    def settings(self, local_s: float = 0.0, prefix: str = "") -> ArchiveSettings:
        """By default, for a prefix of its own."""
        url = f"s3://jobs/{prefix or secrets.token_hex(4)}"
        return ArchiveSettings(url, "test-key", self.secret_key, self.endpoint, local_s=local_s)


@contextmanager
def running_seaweed(folder: Path) -> Iterator[Seaweed]:
    """Four processes, since `weed server` puts sockets in /tmp. Every address is given."""
    assert WEED, "Install SeaweedFS, and put `weed` on the PATH or in KEELHAUL_WEED."
    folder.mkdir(parents=True, exist_ok=True)
    secret_key, (master, volume, filer, s3) = secrets.token_hex(16), free_ports(8)[::2]
    credentials = [{"accessKey": "test-key", "secretKey": secret_key}]
    user = {"name": "test", "credentials": credentials, "actions": ["Read", "Write", "List"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
    with ExitStack() as stack:
        # A socket's path must be short.
        sockets = stack.enter_context(tempfile.TemporaryDirectory())
        joined = "-ip=127.0.0.1", f"-master=127.0.0.1:{master}.{master + 1}"

        def start(name: str, port: int, *options: str) -> Child:
            ports = "-ip.bind=127.0.0.1", f"-port={port}", f"-port.grpc={port + 1}"
            argv = WEED, "-logtostderr=true", name, *ports, *options
            stack.callback((child := Child(argv, log=folder / f"{name}.log")).kill)
            return child

        alone = "-ip=127.0.0.1", "-peers=none", "-telemetry=false"
        start("master", master, *alone, f"-mdir={folder}")
        start("volume", volume, *joined, f"-dir={folder}", "-max=30", "-minFreeSpace=1MiB")
        own = f"-defaultStoreDir={folder}", f"-localSocket={sockets}/filer"
        start("filer", filer, *joined, *own)
        own = f"-localSocket={sockets}/s3", f"-localFilerSocket={sockets}/filer"
        known = f"-filer=127.0.0.1:{filer}.{filer + 1}", f"-config={folder}/s3.json"
        gateway = start("s3", s3, *known, *own, "-port.iceberg=0")
        seaweed = Seaweed(f"http://127.0.0.1:{s3}", secret_key, gateway)

        def is_ready() -> bool:
            fetch(f"http://127.0.0.1:{filer}/buckets/jobs/", b"")
            try:
                Bucket.of(seaweed.settings()).create("large enough for a volume", bytes(50_000))
            except BucketError:
                return False
            return True

        gateway.wait_until(is_ready, "SeaweedFS", time.monotonic() + _START_S)
        yield seaweed
