# J78: one broken server failed a job with many items

**Found by** an independent tester (a model).

**How it showed.** The server got 1,028 requests and stayed `up`.

**Cause.** All items were one witness. A waiting item shunned the server for only 5 s, and then took its free slot again.

**Fix.** Once any of a job's steps has an answer, each is a witness. A step shuns a server that failed it until that has worked, if it has another. [J127](J127-step-shuns-a-sound-server.md) and [J128](J128-bad-items-take-a-paid-model.md) narrowed both rules.

**Tests.** `tests/executor/test_wide_job_beside_a_broken_server.py`.

**A wrong guess** was that this holds for every step. One that is confined to its four servers then had nowhere to go, and never ended.
