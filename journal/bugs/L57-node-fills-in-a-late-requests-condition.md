# L57, and the rest of L12 and L13: a node filled in a late request's condition

**Found by** an independent tester (a model).

**How it showed.** A proxy held a request back and hid its caller's hang-up. A plain `DELETE /v1/tags/t` then erased later
jobs, a keyed submit brought an erased job back, and `PUT /v1/cluster/nodes` removed a node that had been added since. With
two partitions and one clock 30 s fast, a late erase with the Python client's own bound destroyed 6 of 12 later jobs.

**Cause.** Each of these changes has a condition: a time, a deletion or a version. Where the caller gave none, the node read
the present one and used that, so a late request looked new. We had guessed that no fix exists. That is true only while
the first request may act. The client's bound was one wall-clock time, though each partition's leader has its own clock.

**Fix.** No node fills a condition in. The refusal carries the value as a member (`through`, `follows`), in place of
words that the client had to parse, and the node's loop that renewed a key is gone. `through` holds one time for each
partition, and each partition's list is given its own.

Reading the clock's floor showed one more gap. A new leader started after the job that was committed last, but an executor
may admit jobs out of order, so that need not be the newest. The ledger now keeps the latest time, and the leader takes it over all
shards.

| option for the bound | why not |
| --- | --- |
| One time for the cluster | The loss above. |
| Log indexes | Exact, but a row keeps the index of its job's end and not of its acceptance, and indexes tell a tenant how busy others are. |
| A filter in the API, on one merged list | Every call would read the spared jobs again. |

**Limit.** A leader ignores a floor that is over two days ahead of its clock, so that one wrong clock does not hold for good. A bound taken
from such a job does not spare later ones.

**Tests.** In `tests/operations/test_late_requests.py`: `test_a_plain_callers_erase_spares_later_jobs_even_if_no_hang_up_arrives`,
`test_a_plain_callers_late_submit_brings_no_erased_job_back` and `test_a_tags_bound_spares_later_jobs_though_one_leaders_clock_is_fast`.
In `tests/membership/test_what_done_means.py`: `test_a_try_on_a_slow_link_removes_no_node`, with and without a version.

**Cost.** One more round trip for a plain caller's tag call, and for a key that is used again after its job's deletion.
