# L35: a node or a restore that ran as root left files which the service took for damage

**Found by** a search for the mistake of B8 in other commands (a model).

**How it showed.** `restore` as root into the service's empty folder left files that only root could read. A node ran as root on
the service's folder, as an operator would for one start with `--vouch` or to try an upgrade. By the code, the service then takes an `identity` that it may not
read for a damaged one: a lone node advises a restore, and one in a cluster gives up its disk and joins as an empty one.

**Cause.** Only `repartition` looked at who owns the folder. systemd corrects the owners only if that of the top folder is wrong.

**Fix.** `restore` gives its files to the folder's owner. Root cannot start a node in a folder that another user has locked. A node that
may not read and write one of its files refuses to start, and says to run `chown`.

**Test.** `tests/runtime/test_folder_owners.py`. Each failed without its fix.

**Cost.** A start looks at each file once.

**What went wrong on the way.** At first the owner of `identity` decided. A tester of the fixes (a model) showed that a node which runs as root in a
folder that another user made, as in a container, then refused what root had just restored.

**Options.** A node could become the folder's owner, as `repartition` does. But it goes on reading its file, its certificates and its
own code, which that user may be unable to.
