# W5: a runner answered 204 to a deletion that erased nothing

**Found by** the tester who checked a record of clients' requests against every promise (a model).

**How it showed.** It did so even for another tenant's key, when a node failed meanwhile.

**Cause.** The relay took a 404 after a try in doubt for that try's work.

**Fix.** That is gone, and the answer is 504. Only a node that has just read the job may take a 404 for
success.

**Test.** `test_a_runner_confirms_no_deletion_of_another_tenants_job` in
`tests/operations/test_late_requests.py`.

**Cost.** A deletion through a runner can now get a 504 in a fail-over, and its repeat a 404.
