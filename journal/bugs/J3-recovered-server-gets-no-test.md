# J3: a tenant was refused while a recovered server stood idle

**Found by** the first independent review of routing (a model).

**How it showed.** With one job waiting for a model that was down, all its new jobs got `busy`.

**Cause.** Any waiting job was taken for one that would test the failing servers.

**Fix.** That rule is gone. A tenant is refused only once 32 of its jobs wait, as the manual says.

**Test.** `test_a_recovered_server_is_tested_while_a_job_waits_for_another_model` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** Up to 32 jobs a tenant wait in an outage.
