# L12: an erased job came back with its text

**Found by** the independent tester of replication (a model), and the independent tester of the clients (a
model).

**How it showed.** 6 or 7 of 30 erased jobs were run again, under ids that no caller had. The client's own
fail-over past a paused node did the same.

**Cause.** A deletion frees its key, so a late try was the same bytes as a key that is used again.

**Fix.** Each try names its key's last deletion, or 0, and the leader creates a job only if that is right.
Otherwise it answers 412 `key_ended` with the name. Only a caller that still waits may learn a new one: the
Python client sends `Keelhaul-Follows` itself, and for a plain caller the process that holds its connection
asks the kernel whether it has hung up, after reading the name and before sending. Keys that were drawn for
one request are never renewed. The name is a hash of the deletion's index and time, since the index would show
a tenant how busy the others are.

**Test.** `test_the_clients_tries_do_nothing_even_if_no_hang_up_arrives` in
`tests/operations/test_late_requests.py`, with its neighbours. `spec/late_tries.pml` holds for four calls and
three tries (10.6 million states, and 9.1 million for a plain caller), and fails without each of eight
safeguards.

**Cost.** Using a key again takes one more round trip and a read index. A caller that closes its connection,
or just its sending side, without waiting for the reply may have its change dropped.

**Tried.** Looking in the archive cures only the hidden job. A bound on a try's age needs clocks that agree,
and was not built. Letting any node renew the name fails in the model. Two cases have no fix, and the model
shows both: a plain caller whose hang-up is late too, and a try that is later than `retention_s`.
