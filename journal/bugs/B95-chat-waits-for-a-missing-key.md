# B95: a chat waited in silence for a model whose key no machine had

**Found by** a tester (a model).

**Cause.** `apply` carries no secret, so the model looked like one whose servers are down. The alert advised a reload, which cannot supply an `env:` key.

**Fix.** A machine that can use none of a step's models asks the others. If all lack the secret, the job gets `busy`, which names the cause. Accepted jobs still wait, since files reach machines one by one. The alert names the restart.

**Test.** `test_a_job_is_refused_while_no_machine_has_its_models_key`.
