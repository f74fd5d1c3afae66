# L3: `reconfigure` said "Done" having done nothing

**Found by** the first independent review of operations (a model).

**How it showed.** A file with the same names on new machines got exit 0. Destroying the old machines then
lost every job.

**Cause.** The coordinator compared names only.

**Fix.** Where the file gives a member another address than the one in use, the coordinator dials it, and
refuses unless the very process that is that member answers there. A new node must answer under its name at
its own address. "Done" also waits until a majority holds every ended job, which covers machines that were
just replaced under their names.

**Test.** `test_a_file_that_puts_a_member_on_another_machine_is_refused`,
`test_another_spelling_of_a_members_address_is_no_move` in `tests/membership/test_what_done_means.py`.

**Cost.** Such a refusal takes 2 s. A member that is down cannot be given another spelling of its address in
the same change.

**Options.** The design refused any address that differs as text. That also refuses a host's name for its
number, a lone node that listened on every interface, and clusters whose nodes reach each other through
different addresses.
