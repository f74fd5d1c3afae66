# T1: tests failed on a crowded machine

**Found by** a reading of the project's own journal, docs, notes and tests (a model).

**How it showed.** `test_tenant_weights.py` failed in both contended runs, and seven more failed with 12
workers on 2 cores.

**Cause.** That test submitted its backlogs one by one while the pool drained them, so on a slow machine one
tenant ran out and the share meant nothing.

**Fix.** It tops both backlogs up until either tenant could supply the whole sample. Its limits and first 200
jobs are unchanged. `test_intake.py` now has a scripted clock.

**Test.** The test itself. An independent tester planted two faults, and it caught both.

**Cost.** None.

A first version only topped up. It measured straight after the reload, and failed at 0.35, so the 200 jobs
went back in.

The rest were later run with 12 workers on 2 cores, on a machine that was busy besides. 12 of their 69 cases failed:

- Three of `test_intake.py` still had a request's real deadline. It is now out of their way.
- Three of `test_field_failures.py`, and two of `test_routing_gain.py`, lacked the CPU. The clients themselves lagged by 8 to 15 s, or the test timed out.
- Three of `test_reconfiguring.py` met nodes that took over 20 s to start. One showed a misleading message, which is B47.
- `test_blame_on_a_cluster.py` saw a server as `failing`. Its one good client had probably left that server unused for 30 s, after which nothing vouches for it.
  That was later forced, one run each: after a gap of 31 s a server showed as `failing` in 3 of 60 looks, and after one of 20 s in none. Each good job still completed in one attempt.
  So the breaker did as it is meant to. On four cores the test's longest gap is 1.3 s.

No limit was changed for those, and they would still fail at six workers a core. `make test`, which uses one worker a core, passed
on the same 2 cores in 52 minutes.

## Later cases

- `test_a_late_process_gives_its_busy_tenants_a_quarter_of_its_time` needed over half a core. With less, each of its two
  tenants stayed under a quarter of the time, so neither was ever held back. It now has a scripted clock and tighter limits.
  A first guess, that a tenant earned too much while another was being served, led to two changes that moved no number.
  The same cause lets four equally busy tenants take 61% of a late process's time.
- `test_a_caller_that_waits_gets_no_text_once_the_keys_are_in_doubt` took a stream's first, plain read for its wait.
  The scripted service now counts only reads that may wait.
- By reading, `free_ports` kept only a process's last eight claims, so a large cluster could lose the ports of a killed node
  to another test. It keeps 32, and tests release them after each file.
