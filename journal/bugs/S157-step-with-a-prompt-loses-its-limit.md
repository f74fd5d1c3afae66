# S157: a nameless step with a `prompt` lost its limit

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** `apply` moved a step off a hosted model and added another step. An old file or a recovery moved it back.

**Cause.** Nameless steps were traced by their `instruction`, which is empty in all that have a `prompt`.

**Fix.** They are traced by `instruction`, `prompt` and `system`, and by fewer of these only if that finds none. A step that cannot be traced may still use what any step could.

**Tests.** `tests/settings/test_steps_with_prompts_lose_their_limit.py`, and `tests/settings/test_former_servers_and_workflows.py`.
