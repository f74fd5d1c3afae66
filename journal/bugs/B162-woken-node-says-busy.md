# B162: a node that wakes from a pause refuses requests as if it were short of CPU (open)

**Found by** two independent testers (models), in runs of `keelhaul chaos stories`.

**How it shows.** Requests that waited in the socket of a node that was paused for 5 to 17 s get 503 `busy`, even background jobs and bodies that are due 422. Nothing is created. The checks `busy_has_cause` and `wrong_requests` report it.

**Cause.** Not traced. The message is that of a request that got no turn of CPU.

**Test.** None yet. `overloaded-sessions` with seed 880203 showed it.
