# K22: a listener can guess the cluster's secret offline (open)

**Found by** a reader of the journal's caveats (a model).

**How it shows.** A socket listens at a peer's address, and answers a real node's dial with a public key of its own. After that node has gone, its one handshake still tells the right secret from a wrong one.

**Cause.** The dialler proves itself first. The proof's key comes from the secret and from the key agreement, which the listener shares. A guess costs one HKDF and one AES-GCM tag.

**Why it is open.** No fix was tried. Whichever end goes first gives this away, so it needs a password-authenticated key exchange, and with that a new peer format.

**Test.** `tests/peers/test_proof_confirms_a_guess.py` is an expected failure.
