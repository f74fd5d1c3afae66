# C84: falsely vouched copies ran the live cluster's jobs, and none of their own

**Symptom.** `test_a_false_vouch_for_copied_disks_costs_the_live_cluster_nothing` failed in one run of three. Two copied folders were vouched for while the live
cluster ran, and a job that they accepted stayed `accepted` for 60 s.

**Cause.** The copies keep the live cluster's id, and dial its third node. Once their own node had any leader, their executors followed the invitation with the highest term,
which may be the live one. `test_falsely_vouched_copies_run_no_job_of_the_live_cluster` makes that so, and showed the worse half: live jobs went to the servers with the copies' `api_key`.

**Fix.** A node tells its guests which term it follows. A node's process obeys another node only once both have followed the same term, and passes requests to such nodes first.
No copy ever follows the live leader, who calls only the members' own addresses. The trust lasts as long as the link, so a fail-over waits for nothing.

**Not chosen.** Obeying only the term that the own node follows now would add up to 0.1 s to each fail-over, and would idle the executors of a node whose disk is stuck.
