"""What `keelhaul reconfigure` says of a change that does not end well."""

from unittest.mock import AsyncMock, Mock

import pytest

from keelhaul.cli.reconfigure import _see_through
from keelhaul.client import KeelhaulError
from keelhaul.config.schema import Config


async def test_a_change_that_was_called_off_names_what_it_lacked_and_not_what_another_would():
    replies = [
        Mock(state="changing", version=1, waiting_for="n2 to be in reach"),
        Mock(state="waiting", version=2, waiting_for="n2 to run on an empty folder", nodes=["n1"]),
    ]
    answer = AsyncMock(side_effect=replies)
    client = Mock(nodes_change=answer, reconfigure=answer)
    with pytest.raises(KeelhaulError, match=r"called off.* for n2 to be in reach\.$"):
        await _see_through(client, Config((), ()))
