# S75: a model's key went to servers that were never listed with it

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** After a move, the old provider got the new one's key in probes and in chats. After a name changed hands, a local server got a hosted model's key 26 times in 20 s.

**Cause.** The executor's host looked up a request's or a probe's key by the model's name, as it was sent.

**Fix.** A request is sent with the entry that its server was chosen from, and only while that still lists the server. A probe takes the entry that lists its server. A machine's own entry lends its key to one model only.

**Tests.** `tests/contract/settings/test_key_goes_to_old_server.py`.
