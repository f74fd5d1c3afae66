# B8: `repartition` as root left files that the service could not read

**Found by** a reading of the project's own journal, docs and notes (a model).

**How it showed.** It was only suspected. The new private files belonged to root.

**Cause.** The manual runs the command with no change of user.

**Fix.** As root, it first becomes the folder's owner.

**Test.** `test_the_new_files_are_private_to_the_folders_owner` in `tests/operations/test_repartition.py`.

**Cost.** None.

**Other leads.** These were only read, and are closed by a guard each. `repartition` refuses a folder in the
middle of a change of nodes. Every worker holds the folder's lock. `reconfigure` reaches an API that listens
on every interface at its node's peer host, and no longer sends the key to 127.0.0.1. `check --offline` only
warns of a `servers_file` that cannot be read, so that it blocks no reload. A node learns of its removal from
peers with another number of partitions.

**Not fixed.** A full garbage collection still stops the loop for as long as it takes. An election that it
causes was not reproduced here.
