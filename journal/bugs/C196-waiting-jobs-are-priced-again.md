# C196: large jobs that wait for a paid model are priced again and again

**Found by** an independent tester (a model), from another's lead.

**How it shows.** 200 background jobs of 400 KB of Russian waited for a paid model's one slot, beside an idle free model. The worker used 0.81 to 0.86 cores, against 0.37 on 0.6.0. Another tenant had 17 of 58 background jobs refused, and no normal one.

**Cause.** A profile shows `most_prompt_tokens`, in the pass over text beyond ASCII that came with C150's fix. By reading, waiting jobs are given back every 3 s while another model is idle, and lose their price then.

**Fix.** An executor gives back at most 16 MiB of such jobs each time, the earliest to arrive first. The pass over the text is now a look-up in numpy. The test passes with both, and they were not timed apart.

**Cost.** A job for the idle model that is queued behind its own tenant's large jobs gets its turn more slowly: after 5 MB of them a second.

**Test.** `tests/contract/money/test_waiting_jobs_are_priced_again.py`.
