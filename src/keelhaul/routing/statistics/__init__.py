"""Statistics that know nothing of servers or queues."""
