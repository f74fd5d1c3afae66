"""Promise (docs/guarantees.md): "A connected majority serves every request." Issued keys are apart
from the file's settings (docs/api.md), and `apply` is how to revoke a key or to stop spending.

One script issues keys for many tenants, one after another, while a leaked key is removed.
"""

import contextlib
import time

from support.site import KEYS, Site
from support.waiting import repeating

from keelhaul.config.schema import Key

LEAKED = tuple(Key(f"leaked-{number}", "acme") for number in range(10))


def remove_keys(tmp_path, *, is_issuing):
    with Site(tmp_path) as site:
        site.form(keys=KEYS + LEAKED)

        def issue():
            return site.call("n1", "/v1/keys", {"tenant": "customer"})[0]

        with repeating(issue) if is_issuing else contextlib.nullcontext():
            time.sleep(1)
            for number in range(1, len(LEAKED) + 1):
                done = site.try_apply(keys=KEYS + LEAKED[number:])
                assert not done.returncode, f"expected apply {number} to work, got {done.stderr}"


def test_apply_succeeds_while_keys_are_issued(tmp_path):
    remove_keys(tmp_path, is_issuing=True)


def test_control_with_no_keys_being_issued(tmp_path):
    remove_keys(tmp_path, is_issuing=False)
