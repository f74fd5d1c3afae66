# J135: a live chat with an image failed while money was only held

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** The budget covered one worst case at a time. The second of two chats went to a free model that its text nearly filled, and was cut.

**Cause.** J90's fix opened the free models to any step with an image whenever no paid one was affordable at that moment.

**Fix.** A free model is tried against the estimate only if the money is spent, not held, and the prompt has its usual room there without its images and indentation.

**Tests.** `tests/contract/money/test_images_and_money.py`.
