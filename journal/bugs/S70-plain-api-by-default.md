# S70: keys and text crossed the network unencrypted by default

**Found by** an independent tester (a model).

**Cause.** An API address beyond loopback needed a key, but not `[tls]`. Only `keelhaul check` warned.

**Fix.** Such an address, of a node or a runner, is refused unless the file has `[tls]` or `cluster.plaintext = true`. The rule is
one of the file's own, so a start, a reload, `check --offline` and a change of nodes all apply it. Peer addresses need no opt-out,
since peers encrypt with the cluster's secret.

Making a self-signed certificate at the first start was the other option. Every client would have to be told to trust it, or
to check nothing, and the second protects no key.

**Test.** `test_an_api_beyond_loopback_is_plain_only_on_request` in `tests/config/test_load_config.py`.
