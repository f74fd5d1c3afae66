# S13: `repartition` wrote `learned` with mode 0644

**Found by** a reading of the project's own journal, docs and notes (a model).

**How it showed.** Other users could read the file, if they could enter its folder.

**Cause.** It was copied with the default mode.

**Fix.** It is copied as a private file, and synced.

**Test.** `test_the_new_files_are_private_to_the_folders_owner` in `tests/operations/test_repartition.py`.

**Cost.** None.
