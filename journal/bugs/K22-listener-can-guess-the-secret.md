# K22: a listener can guess the cluster's secret offline

**Found by** a reader of the journal's caveats (a model).

**How it shows.** A socket listens at a peer's address, and answers a real node's dial with a public key of its own. After that node has gone, its one handshake still tells the right secret from a wrong one.

**Cause.** The dialler proves itself first. The proof's key comes from the secret and from the key agreement, which the listener shares. A guess costs one HKDF and one AES-GCM tag.

**What was done.** With peers beyond loopback and no TLS, no cluster forms with a secret that `zxcvbn` puts under 10^20 guesses, and no reload adds one. A hundred random secrets of 32 hex digits all scored over 10^29. A secret in use is not refused, since that would stop a rolling upgrade.

**Why it stayed open in 0.7.0.** Whichever end goes first gives this away, so it needs a password-authenticated key exchange. `spake2` took 8.4 ms of CPU for each end. But a runner or an empty folder cannot know that its cluster is past 0.6.0. It must give the old proof to any listener that claims to be that release, so a new exchange protects nothing until the old one is dropped.

**Fix.** 0.8.0 speaks to no earlier release, so the old proof could go. The exchange is now X25519 on a base point that Elligator 2 derives from the secret, as in CPace, with both public keys in the key derivation.
It costs what the old one did, 76 µs for each end, where `spake2` would have cost a large cluster's 83,000 links 23 minutes of CPU. The map is three lines of our own, checked against a vector of RFC 9380. No cryptographer has reviewed the whole.

During a rotation the two ends may have different first secrets. So the dialler offers a key and a proof for each of its first eight, and the listener uses its first. Trying them on one connection after another would have logged false refusals.
Guessable secrets are still refused, since a stranger can guess online.

**The old proof could not go altogether.** A sole voter's snapshot that still runs 0.6.0 or 0.7.0 learns that its disk is old only from a greeting, in its own handshake. Without one it served beside its cluster, which `test_snapshot_from_before_the_upgrade.py` caught.
So a node still gives the old proof to a member's address that claims such a release, but never with a guessable secret on an exposed network. A cluster with such a secret loses that guard instead, until the secret is rotated.

**Tests.** `tests/peers/test_proof_confirms_a_guess.py` shows that only the staked guess can be checked. `test_guessable_secrets.py` has the refusals.
