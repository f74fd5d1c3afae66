import pytest

from keelhaul.api.privacy import without_quotation

HINT = " (an operator's key shows all of it)"


@pytest.mark.parametrize(
    ("failure", "shown"),
    [
        (
            "HTTP 400: key ending in abcd\ncannot set top_k.",
            f"HTTP 400: … in … cannot set top_k{HINT}",
        ),
        ("HTTP 400: Invalid schema for sk-user-json", f"HTTP 400: invalid schema for …{HINT}"),
        ("HTTP 400: Tool calling is not enabled", f"HTTP 400: tool calling is not enabled{HINT}"),
        ("HTTP 429: Pay. (insufficient_quota)", f"HTTP 429: … insufficient_quota{HINT}"),
        ("error in the stream: gpu7 is gone", f"error in the stream: … is …{HINT}"),
        (
            "cannot connect: TLS: not valid for 'system.lan'",
            f"cannot connect: … not valid for …{HINT}",
        ),
        ("the output was all reasoning", "the output was all reasoning"),
        ("reset by 10.1.2.3:80 and [fe80::1]:80", "reset by [address] and [address]"),
    ],
)
def test_only_our_own_words_are_kept(failure, shown):
    assert without_quotation(f"Step 2: Model m said: {failure}") == f"Step 2: Model m said: {shown}"
