# J71: jobs confined to a slow model were admitted to be late

Jobs that could use only one slow model came at twice its capacity. Alone, none of those admitted was late. Beside a quick, idle model, 53 of 298 were.

Admission took the queue from the job's own models, but its run time from the whole pool's mix. Where such a step would queue, the difference now counts too.
Our first try did not reproduce it, since both its models were as quick.
