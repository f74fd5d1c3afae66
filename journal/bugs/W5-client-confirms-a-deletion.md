# W5: the client confirmed a deletion that erased nothing

**Found by** the independent tester of the clients (a model).

**How it showed.** With one node paused, `delete` returned for another tenant's job.

**Cause.** It took any 404 after an unanswered try for success.

**Fix.** It reads the job first, and takes that 404 for success only if it saw the job. The read tries each
node once, so that a job which cannot be read can still be deleted.

**Test.** `test_the_client_confirms_no_deletion_of_another_tenants_job` in
`tests/operations/test_late_requests.py`.

**Cost.** One read of the job before each deletion.
