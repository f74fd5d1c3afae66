# J136: one small image turned `busy` into a wait for the whole time-out

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** With a budget of 0, a job of 40,000 words and a logo was accepted, though the free model held 4,096 tokens.

**Cause.** J90's fix counted the whole prompt as nothing if it had an image.

**Fix.** Only the doubtful part is taken off. The gateway and the router both ask `doubtful_chars` for it.

**Tests.** `tests/contract/money/test_images_and_money.py`.
