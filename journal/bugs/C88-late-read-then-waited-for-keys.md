# C88: a slow read went on to wait for the keys, and its caller waited over 10 s

**How it showed.** `test_each_ends_within_10_s_of_its_job[(7, 0)]` failed in about one run of five on crowded cores.
Its chat, wait and stream ended 10.0 to 11.0 s after their job.

**Cause.** The node hears of the end 3 s late, and its read then takes about the 6 s that it may. A read that timed out
was final. One that just succeeded went on to confirm the caller's key. A node that far behind cannot do that, so the
caller waited up to 2 s more, and a chat or stream then tried again.

**Fix.** Once a process's settings have been unconfirmed for a second, a request waits only for two more questions,
which is 0.5 s, and the refusal is final. A start or a pause still gets the whole 2 s.

**Test.** `test_a_process_whose_news_has_long_been_late_gives_up_soon`. The fault test is unchanged. With twelve runs at
once on two cores it passed 36 of 36, of which 7 took the new path. The latest wait ended at 9.5 s.

**Cost.** Late in an outage, a request may get 503 where it would have been served 0.5 to 2 s later.

**Wrong guess.** We first thought that the read timed out just before the replica counted as hopeless. With that limit
at 4 s instead of 6, 8 of 36 runs still failed.
