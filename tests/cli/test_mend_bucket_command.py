"""What `keelhaul mend-bucket` tells the operator."""

from unittest.mock import AsyncMock

import pytest
from click.testing import CliRunner

from keelhaul.api.service import Mending
from keelhaul.cli.mend_bucket import command
from keelhaul.client import AsyncClient


@pytest.mark.parametrize(
    ("options", "remade", "failure", "says_so"),
    [
        (["--give-up"], 2, "", True),
        (["--give-up", "--json"], 2, "", True),
        (["--give-up"], 2, "it timed out", True),
        (["--give-up"], 0, "", False),
        ([], 2, "", False),
    ],
)
def test_giving_up_says_that_jobs_are_gone(monkeypatch, options, remade, failure, says_so):
    reply = Mending(done=True, checked=3, remade=remade, failure=failure)
    monkeypatch.setattr(AsyncClient, "mend_bucket", AsyncMock(return_value=reply))
    result = CliRunner().invoke(command, ["name", "--url", "http://unused.invalid", *options])
    assert result.exit_code == bool(failure)
    assert ("gone for good" in result.stderr) == says_so
