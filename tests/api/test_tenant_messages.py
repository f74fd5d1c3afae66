import pytest

from keelhaul.api.privacy import without_quotation

HINT = ". An operator's key shows the server's own words."


@pytest.mark.parametrize(
    ("failure", "shown"),
    [
        ("HTTP 400: key ending in abcd\nmay not set top_k", f"HTTP 400, about `top_k`{HINT}"),
        ("error in the stream: gpu7 is gone", f"error in the stream{HINT}"),
        ("cannot connect: TLS: not valid for 'gpu7'", f"cannot connect{HINT}"),
        ("the output was all reasoning", "the output was all reasoning"),
        ("reset by 10.1.2.3:80 and [fe80::1]:80", "reset by [address] and [address]"),
    ],
)
def test_only_our_own_words_are_kept(failure, shown):
    assert without_quotation(f"Step 2: Model m said: {failure}") == f"Step 2: Model m said: {shown}"
