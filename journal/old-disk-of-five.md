# Why three intact disks and an old one of five must wait

**The report.** Node a is copied and restarted. b and c are killed, and jobs run on a, d and e. Those are killed too, and a's copy is put back. Then a, b, c and d
start, and none becomes ready. 0.4.0 went on here.

**The cause.** b and c saw a after the copy, so its disk is known to be old, and counts as lost. That leaves b, c and d two reports each, where they need three. a has
three, but from nodes that are recovering themselves, and a lost disk takes those only if every voter is in reach ([L11](bugs/L11-old-disk-beside-an-empty-one.md)).

**The tempting fix.** `spec/restarts.pml` assumed at most one old disk, and let an old disk recover from any three. If a knows that it is the old one, the others must be current,
so it could go on. That frees this case.

**Why it was not taken.** Take the same history, but copy d's disk where it ended before. Let a, d and e commit one more job, kill them, and put both copies back. a, b, c and d
now hold exactly the disks of the first history, and only e has that job. Any rule that goes on in the first loses it in the second. Only a minority of the disks was
rolled back, 0.5.0 keeps that job, and machines tend to be restored from snapshots together.

`KNOWN_OLD_TRUSTS_RECOVERING` in `spec/restarts.pml` gives a trace of the loss. Without it, five nodes hold in 1,634,984 states, where a disk that is known to be old is an empty one.
`test_no_rule_lets_three_intact_disks_and_an_old_one_of_five_go_on` runs both histories on the production replica: with the wait planted out, the first recovers and
the second loses its entry. With the wait, both recover once e returns. A vouch for b, c and d also ends it, which the next test shows.
