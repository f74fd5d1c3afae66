"""Clients that use a cluster in every documented way and write down all that happens."""
