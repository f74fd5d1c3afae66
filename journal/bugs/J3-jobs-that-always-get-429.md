# J3: jobs that always got 429 kept servers failing

**Found by** the first independent review of routing (a model).

**How it showed.** Ten of them got their tenant's sound jobs refused.

**Cause.** Every 429 counted against the server, and the same steps took every test.

**Fix.** A 429 does not count once the server has answered others since that step began to fail. A new step may
test such a server each second.

**Test.** `test_sound_jobs_are_served_beside_jobs_that_always_get_429` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** One more request a second to a failing server, while new steps have nowhere else to go.

**What failed.** The first fix passed the finder's test by the luck of its seed. The rule that the entry on the
recovered server removes still refused one job.
