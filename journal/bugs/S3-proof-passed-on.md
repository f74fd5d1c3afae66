# S3: a listener at a dead node's address read every job

**Found by** the first independent review of the system's edges (a model).

**How it showed.** Without TLS, a program with no secret passed the handshake between two live nodes, and then
asked one of them for the ended jobs.

**Cause.** The proof named neither its receiver nor its connection, and nothing after it was signed.

**Fix.** `keelhaul-peer-3`. Each direction has an AES-256-GCM key, from HKDF-SHA256 over the sender's first
secret and both nonces, and every frame is sealed under a counter. The proof is an empty sealed frame.
Greetings follow only once both ends have proved themselves, and the dialler confirms the node before the
other end adopts the link. A handshake that is passed on so gives only ciphertext, and displaces no link.

**Test.** `test_the_address_of_a_dead_node_gives_no_access` in `tests/peers/test_peer_ports.py`.
`tests/peers/test_sealed_links.py` changes, drops, forges and repeats frames.

**Cost.** The dependency `cryptography`, and one and a half more round trips for each connection. Between two
meshes in one process, in three alternating runs on cores that a test shared, both ends together took 9.7 to
10.8 µs of CPU for a message of 600 bytes, against 3.1 to 3.6 before. A message of 100 MiB took 169 to 223 ms,
against 277 to 335.

**Options.** The design let the sealed greeting be the proof, which saves a round trip. But a stranger could
then send 64 KB before being judged, and a listener would learn the greeting's length. TLS with a shared key
needs Python 3.13. There is no forward secrecy: whoever records traffic and later learns the secret can read
it, and a weak secret can be guessed from a recorded proof. `[tls]` covers both.

**What remains.** `test_a_recording_cannot_be_read_once_the_secret_is_known` is expected to fail for that. An X25519 exchange in place of the nonces would mend it, and was
not built: it changes the peer protocol a second time, and makes each stranger's connection cost a key pair.

## After 0.5.0: forward secrecy

`keelhaul-peer-4` sends a one-time X25519 public key in place of each nonce, so it adds no round trip. HKDF takes the shared value followed by the
cluster's secret as its input, and both public keys as its salt. The private key is dropped once the two ends agree. The shared value lives as long as
the link, since a change of secret derives new keys from it. A recorded proof no longer lets anybody test guesses of the secret, though a
listener that is dialled still gets one that does.

`test_a_recording_cannot_be_read_once_the_secret_is_known`, expected to fail on 0.5.0, now passes. Its new form also opens the recording with the
shared value, so that it cannot pass merely by deriving keys wrongly. Making a key and agreeing cost each end 61 µs, and the doorway already limits strangers' handshakes.
