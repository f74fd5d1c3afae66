# S54: one tenant's reads or uploads got another's jobs refused

**Found by** the independent tester of clients and tenants (a model).

**How it showed.** Beside 30 clients that polled one job with 90 KB of nested metadata, 27 to 30% of another tenant's
jobs got `busy`. Beside uploads of 6.7 MB, up to 6% did.

**Cause.** Lateness from any source lowers the limit on jobs in flight, and only tenants with jobs pay for that. The
limit also counts a job of 7 MB as one job.

**Fix.** `eventloop/pacing.py` measures the CPU of each step of a request, in the API and where a runner or sibling
passes it on. A tenant past its share waits, and gets 503 after 4.5 s. The share falls from 90% to 25% of a core as
lateness nears the point at which jobs are shed. Small submits and appends are left to admission control, but the
reply to an invalid or repeated one is held back. A leader that begins to run late refuses, with 429, a tenant that
has just sent over 4 MiB of large jobs, if another tenant with far less has jobs. An earlier floor of 64 small jobs
stays. A tenant's large bodies reach the pacer a few at a time, and the refusal of one is held back too.

**Test.** `tests/contract/api/test_busy_neighbour.py` on real processes, `tests/gateway/test_pacing.py`, and
`test_a_tenant_with_much_new_text_is_refused_before_anothers_small_jobs_are` in `tests/admission/test_controller.py`.
On three nodes with about 250 jobs in flight, none of 739, 718 and 819 jobs was refused beside costly reads, 3,000
pollers and large uploads (one run each). The three cases on real processes and the controller's case failed before
the fix.

**Cost.** Two readings of the CPU clock for each step of a request. A tenant's reads get at most 90% of a process, and
a quarter of a late one, even if no other tenant is there. In the run with uploads, 41 were accepted in 15 s, against
202 with pacing alone. A tester measured 12 to 17% fewer accepted jobs of 28 KB of source code on one full node (two
runs each, on shared cores). In one flood of those, most refusals were `unavailable` where they had been `busy`.

**Tried.** Pacing alone still refused 10 of 160 jobs beside uploads, whose cost falls on the leader. With invalid
submits left unpaced, 3,000 such callers got 301 of 737 jobs refused. A floor of 128 jobs failed the test in which
steps queue for their worker. By reasoning only: pacing valid submits would turn a flood's `busy` into `unavailable`.
The first version caused B58. Without those two steps, 48 callers that uploaded 7 MB without a pause kept a lone node
at 100% CPU, and the test failed in about half of its runs: a refused body is still read to its end, outside any
handler.
