# S15: a runner with no secret stayed connected after the nodes got one

**Found by** the independent tester of the fixes to late requests and peers (a model).

**How it showed.** A reload gave the nodes a secret and keys. A runner with neither went on serving tenants'
jobs to callers with no key. A leaked secret likewise worked for as long as its connection lasted.

**Cause.** A link was asked for proof only when it opened.

**Fix.** Each direction moves to its sender's first secret 2 s after a reload, with the count of frames going
on, and the receiver tries its other secrets when a frame does not open. A link whose other end keeps to a
removed secret is closed after 5 s.

**Test.** `test_a_runner_with_no_secret_is_cut_off_once_a_reload_gives_the_nodes_one` in
`tests/peers/test_peer_ports.py`. `test_a_secret_rotates_on_open_links_and_a_removed_one_ends_them` in
`tests/peers/test_sealed_links.py`.

**Cost.** A node that misses a change of secret now drops out until it is reloaded. Replacing the secret in
one step, without a list, breaks the links to nodes that are reloaded over 2 s later.

**Options.** Closing every link that was opened under a removed secret is simpler, but the last step of each
proper rotation would then cause elections and restart steps.
