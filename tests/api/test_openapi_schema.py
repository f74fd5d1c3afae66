import asyncio
import sys

import pytest
from support.scripted_api import report, scripted_api

from keelhaul.config.schema import Key

# A schema cannot say which model and workflow names are configured, so a valid request may be
# refused with 422. Nor can it give a bound or a deletion's name (428, 412).
# The other checks are Schemathesis's own.
SETTINGS = """
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "304", "404", "409", "412", "422", "428"]
"""


@pytest.mark.cluster
@pytest.mark.timeout(600)
async def test_schemathesis_finds_no_reply_that_breaks_the_schema(tmp_path):
    (tmp_path / "schemathesis.toml").write_text(SETTINGS)
    async with scripted_api(keys=(Key("operator"),)) as api:
        api.service.automatic = True
        api.service.worker_reports = [report("a"), report("c", disk_full_in_s=5.0)]
        run = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "schemathesis.cli", "run", f"{api.url}/openapi.json"),
            *("--header", "Authorization: Bearer operator", "--checks", "all"),
            *("--seed", "1", "--max-examples", "14", "--generation-database", "none"),
            cwd=tmp_path,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output, _ = await run.communicate()
    assert run.returncode == 0, output.decode()
    assert len(api.service.requests) > 10
