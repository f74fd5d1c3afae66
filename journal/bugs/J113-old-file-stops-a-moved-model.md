# J113: an old file stopped a model that `apply` had moved

**Found by** a reader of the manual (a model). The second form was a tester's lead.

**How it showed.** `apply` moved a model that has a key, and every node then reloaded the file from before. All its jobs timed out. So they did when a reload tried to undo a move that had also changed `model`.

**Cause.** The fix of S138 keeps the new servers, but each process took its secrets from its latest file alone.

**Fix.** A process keeps the entry that last gave it a model's secrets, while its file lists servers which that model has left, or a removed model of its name. No key reaches a server that it was not listed with. Any other file still changes or withdraws a key.

A process that starts with the old file has never had the new secret, and `secret_missing` says so. Storing secrets in the folder or the log was not chosen, nor was sending the old key to the new servers, or the text to the old ones. Each would break a promise about secrets.

**Tests.** `test_an_old_file_does_not_stop_a_model_whose_move_it_cannot_undo`, and the last two in `tests/settings/test_secrets.py`.
