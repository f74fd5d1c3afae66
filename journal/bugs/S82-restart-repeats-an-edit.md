# S82: a restart after a full disk committed an old edit again

**Found by** the independent tester of settings, keys and money (a model).

**How it showed.** The node's file was unchanged, but its start lifted a tenant's limit that had been put back.

**Cause.** The record of the last file that was read could not be saved, so the start compared with an older one.

**Fix.** No start [loosens a limit](../only-apply-loosens.md). While the record cannot be saved, the node also commits it as a document of its own, so other edits are not repeated either. A crash in the moment between a commit and its record can still repeat an edit that loosens nothing.

The document needs no gate on the protocol. Release 0.6.0 commits and keeps documents of any name, and reads only those that it knows. A node that runs that release does not use the record.

**Tests.** `tests/settings/test_restart_repeats_an_old_edit.py` and `test_unsaved_file_beside_0_6_0.py`.
