# T16: pages of the manual contradicted each other

**Found by** the reader who listed the promises of 0.6.0 (a model).

**How it showed.** Fifteen pairs of statements could not both be true. The worst sent a cluster that had lost exactly half of its disks to `recover`, which cannot be undone and was not needed.

**Cause.** A page stated a rule in short, and a later feature added an exception on its own page only.

**Fix.** Where the code does what it should, the page was corrected. Where it breaks a promise, the promise stays, and the bug is a known issue.

| the contradiction | what was done |
| --- | --- |
| Half of the disks may be lost, but runbook 08 then used `recover`. | Runbooks 05 and 08 replace the nodes. |
| The file's keys replace a backup's, but settings are applied later. | Nothing. `changes.recovered` takes the file's keys at the first start. |
| Every error "changed nothing", but a failed chat gives 400 or 502. | The table of errors has that case, and tells it from a refusal. |
| The limits of 5 and 10 s omit C82 and J10. | The limits stay. The guarantees point to the known issues. |
| After `stream_superseded` the job goes on, but a benchmark counts it as failed. | The load generator counts any chat that ends in an error. The page says so. |
| With `drain_s` no step is redone, but a silent step is given back. | The promise stays. That is B110. |
| A changed model id needs consent, but was accepted once all servers gave it. | The code was fixed (W130). |
| No job needs the bucket, but a new key may get 503 in its outage. | The opening names that case. |
| 404 has four meanings, but jobs that were given up also get it. | The guarantees count those as deleted. Only an operator gives them up. |
| The changelog offers `apply` for removing the last operator's key. | The manual agrees that nothing removes it. |
| All but three metrics are summed, but two more must not be. | The list has all five. |
| Only a session's first call is refused, and its first deadline holds, but both have exceptions. | Routing links to the first's. The second stays as a promise, and its exceptions are W141. |
| Background jobs are refused "only" for resources. | Quotas and budgets apply to them too, and the page says so. |
| Label filters survive upgrades, but not that to 0.6.0. | The page names that upgrade. The saved format has not changed since. |
| Frameworks need only the base URL, but two need a setting. | The API's page links to those. |

**Test.** No test compares the pages' meanings. The runbook's case was run once on four real nodes, with two folders emptied. All four became ready unaided and served every job, also when all had been killed first.
