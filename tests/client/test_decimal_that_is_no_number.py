"""docs/client.md, Exceptions: "Bytes, infinity and NaN are invalid, since JSON has none"."""

from contextlib import suppress
from decimal import Decimal

import pytest

from keelhaul.client import Client, InvalidRequest
from keelhaul.client._transport import encode_body


@pytest.mark.parametrize("kind", [float, Decimal])
@pytest.mark.parametrize("text", ["NaN", "Infinity"])
def test_a_number_that_json_lacks_is_refused(kind, text):
    with suppress(InvalidRequest):
        sent = encode_body({"steps": [{"for_each": {"items": [kind(text)]}}]})
        pytest.fail(f"it is sent as {sent}")


def test_other_decimals_are_sent_as_before():
    assert encode_body([Decimal("1.10"), Decimal("1e999")]) == b'["1.10","1E+999"]'


@pytest.mark.parametrize(
    "options",
    [
        {"metadata": {"a": object()}},
        {"metadata": {"\ud83d": 1}},
        {"metadata": {(1, 2): 1}},
        {"idempotency_key": "a\nb"},
        {"idempotency_key": "\ud83d"},
    ],
)
def test_what_cannot_be_sent_is_an_invalid_request(options, unused_tcp_port):
    url = f"http://127.0.0.1:{unused_tcp_port}"
    with Client(url, patience_s=0) as client, pytest.raises(InvalidRequest):
        client.submit("Hi.", [{}], **options)
