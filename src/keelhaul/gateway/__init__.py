"""Carries a request to the leader or a current replica, and tracks whether it took effect."""
