# B167: in an overload, a chat can be cancelled although its proxy repeated it at once (open)

**Found by** a developer (a model), in `keelhaul chaos stories overloaded-sessions` with seed 880203, once, on cores with far more work than they could do.

**How it shows.** A chat with no `Idempotency-Key` lost its connection, and was repeated at a runner in the same instant. The repeat got 502 `cancelled` 2.9 s later.

**Cause.** By reading: a repeat claims its job only once its submit has returned, since only that gives the job's id. The first node cancels the job 2 s after the hang-up. In that run some submits took 4 s.

**Why it is open.** No fix was tried. A claim by key, made before the submit, would narrow the race and needs a new peer request. Only a longer wait before the cancel would cover a slow node, and every abandoned chat would then run that much longer.

**Test.** `test_a_prompt_repeat_keeps_its_chat_though_its_node_is_slow` is an expected failure. It pauses the repeat's node in place of an overload.
