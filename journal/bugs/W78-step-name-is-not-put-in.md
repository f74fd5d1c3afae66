# W78: `{{a-b}}` reached the model in place of that step's output

**Found by** a model that read the project's own journal, docs and tests, as a lead of B8.

**How it showed.** A step named `a-b` was accepted, and so was a later prompt with `{{a-b}}`, which was sent as it
stood.

**Cause.** Only an identifier is special in a template, but a name may be any text.

**Fix.** Such a prompt is a 422, or an error in a workflow. Replacing it instead would change the prompts of stored
jobs. Refusing the name would break a `skip_if` that works.

**Test.** `test_a_prompt_cannot_name_a_step_that_would_not_be_put_in`, which failed before the fix.

**Cost.** A file with such a workflow must be mended before the upgrade.
