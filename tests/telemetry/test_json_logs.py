import json
import subprocess
import sys

PROGRAM = """
import logging
from keelhaul.telemetry.logs import configure_logging
configure_logging("a")
configure_logging("a")
log = logging.getLogger("keelhaul.runtime")
log.debug("hidden")
log.info("two\\nlines", extra={"shard": 3, "peers": ("b", "c"), "token": "hunter2"})
try:
    1 / 0
except ZeroDivisionError:
    log.exception("broke")
"""


def test_each_record_is_one_json_line_without_secrets():
    run = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    first, second = map(json.loads, run.stderr.splitlines())
    assert (first["node"], first["level"], first["message"]) == ("a", "info", "two\nlines")
    assert (first["shard"], first["peers"], first["token"]) == (3, ["b", "c"], "[withheld]")
    assert "ZeroDivisionError" in second["exception"]
