"""docs/client.md, Exceptions: "Bytes, infinity and NaN are invalid, since JSON has none"."""

from contextlib import suppress
from decimal import Decimal

import pytest
from support.open_bugs import open_bug

from keelhaul.client import InvalidRequest
from keelhaul.client._transport import encode_body

OPEN = open_bug("K46", "it is sent as")


@pytest.mark.parametrize("kind", [float, pytest.param(Decimal, marks=OPEN)])
@pytest.mark.parametrize("text", ["NaN", "Infinity"])
def test_a_number_that_json_lacks_is_refused(kind, text):
    with suppress(InvalidRequest):
        sent = encode_body({"steps": [{"for_each": {"items": [kind(text)]}}]})
        pytest.fail(f"it is sent as {sent}")
