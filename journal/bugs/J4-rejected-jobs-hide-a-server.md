# J4: eight rejected jobs hid an idle server

**Found by** the first independent review of routing (a model).

**How it showed.** A step of 0.1 s waited 15 s.

**Cause.** A free slot was offered only to the first eight in line.

**Fix.** If none of those takes it, the ones that shun servers stand aside for a second.

**Test.** `test_steps_that_a_server_has_rejected_do_not_hide_it_from_others` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** Those steps may wait a second longer.
