# L13: a finished `reconfigure` acted again

**Found by** the independent tester of late messages (a model).

**How it showed.** A cluster grew twice. A try of the first command then arrived over a slow link, or from a
runner that had been paused, and removed the node that the second had added.

**Cause.** A request named only the nodes that it wanted, so any that differed from the present ones began a
change.

**Fix.** A change begins only from the membership's version that its request names. For a caller that names
none, the process that holds its connection reads the version, checks that the caller still waits, and then
sends. The command keeps its doubt across polls, and once it has seen its change begin it never begins
another.

**Test.** `test_a_request_begins_a_change_only_from_the_version_that_it_names`,
`test_a_request_that_was_given_up_at_a_paused_runner_removes_no_node`,
`test_a_try_on_a_slow_link_removes_no_node` in `tests/membership/test_what_done_means.py`.

**Cost.** One more round for each change. A change that was called off is no longer begun again by the same
command.

**What failed.** The finder's test for the slow link repeats the command until one run takes 6 s. A follower
on a late link now refuses at once, so that loop never ends. With the loop bounded it passes. The project's
test sends the tries itself, and checks that one was left in doubt.

**What remains.** A caller that names no version, and whose hang-up is as late as its request, cannot be told
from one that still waits.
