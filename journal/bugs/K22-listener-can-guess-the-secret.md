# K22: a listener can guess the cluster's secret offline (open)

**Found by** a reader of the journal's caveats (a model).

**How it shows.** A socket listens at a peer's address, and answers a real node's dial with a public key of its own. After that node has gone, its one handshake still tells the right secret from a wrong one.

**Cause.** The dialler proves itself first. The proof's key comes from the secret and from the key agreement, which the listener shares. A guess costs one HKDF and one AES-GCM tag.

**What was done.** With peers beyond loopback and no TLS, no cluster forms with a secret that `zxcvbn` puts under 10^20 guesses, and no reload adds one. A hundred random secrets of 32 hex digits all scored over 10^29. A secret in use is not refused, since that would stop a rolling upgrade.

**Why it is open.** Whichever end goes first gives this away, so it needs a password-authenticated key exchange. `spake2` took 8.4 ms of CPU for each end. But a runner or an empty folder cannot know that its cluster is past 0.6.0. It must give the old proof to any listener that claims to be that release, so a new exchange protects nothing until the old one is dropped.

**Tests.** `tests/peers/test_proof_confirms_a_guess.py` is an expected failure. `test_guessable_secrets.py` has the refusals.

**A fix that was built and set aside.** [The patch](K22.patch) runs X25519 on a base point that Elligator 2 derives from the secret, as CPace does. It costs 76 µs for each end, where `spake2` would cost a large cluster's 83,000 links 23 minutes of CPU. It was not kept, for two reasons:

- Its map to the curve is our own code, checked against one vector, and no cryptographer has reviewed it.
- The old proof could not go. A sole voter's snapshot that still runs 0.6.0 or 0.7.0 learns that its disk is old only from a greeting in its own handshake, and otherwise serves beside its cluster. So the patch withholds that greeting where the secret is guessable, which trades a guard of saved jobs for this one.

It can go in once a kept library offers the exchange, and such snapshots need no greeting.
