"""Background jobs, which run on the capacity that normal jobs leave.

They share the servers, their health and the predictions with normal jobs. They count in none of
the loads, queues and prices by which normal jobs are admitted and routed.
"""
