# J102: a strict schema that cannot be checked got no 422

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** With a reference that leads nowhere, the job was accepted and run, and failed as `unusable_output`.

**Cause.** A schema was first read when an output was checked.

**Fix.** Jobs, chats and appends now send their strict schemas to a checking process first. It tries each part that a value can reach on sample values, with the code that checks outputs. The refusal takes the path of the others, so a repeat of an accepted key still gets its job. With no verdict in 4 s the job is accepted, and its outputs are checked as before.

Two other ways were rejected. The standard's metaschema refuses schemas that work, such as those with `"enum": null`. A walk in the node's own process could not compile a tenant's patterns safely.

**Test.** `tests/backends/test_unchecked_schemas.py`, with a repeat of jobs that 0.6.0 accepted.

**Cost.** A request with strict schemas that its process has not seen waits for that check, and at times for a process to start.
