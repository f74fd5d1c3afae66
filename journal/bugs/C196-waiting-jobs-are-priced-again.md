# C196: large jobs that wait for a paid model are priced again and again (open)

**Found by** an independent tester (a model), from another's lead.

**How it shows.** 200 background jobs of 400 KB of Russian waited for a paid model's one slot, beside an idle free model. The worker used 0.81 to 0.86 cores, against 0.37 on 0.6.0. Another tenant had 17 of 58 background jobs refused, and no normal one.

**Cause.** A profile shows `most_prompt_tokens`, in the pass over text beyond ASCII that came with C150's fix. By reading, waiting jobs are given back every 3 s while another model is idle, and lose their price then.

**Why it is open.** No fix was tried, since it was found after the release's last change to the source. The price could be kept across a hand-back, or skipped when a cheap bound fits the balance. C150's fix stays, since it keeps one input from freezing a node.

**Test.** `tests/contract/money/test_waiting_jobs_are_priced_again.py`.
