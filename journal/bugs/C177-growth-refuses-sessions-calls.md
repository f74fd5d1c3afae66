# C177: a `repartition` briefly refuses sessions' calls (open)

**Found by** the independent tester of W227's fix (a model), which causes it.

**How it shows.** With no fault, 5 of 341 calls around a growth got 503. With lag and a pause it was 91 of 1,817, against none without that fix.

**Why it is open.** The wrong deadlines of W227 were worse, so its fix stays. The node could ask the new home and try again by itself. That has not been tried.

**Lead.** By reading, a partition that lags in a growth may still accept a stale node's call, with a fresh deadline.

**Test.** None yet.
