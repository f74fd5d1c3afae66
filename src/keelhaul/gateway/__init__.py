"""Carries a request to the leader or a current replica, and knows what it may have done."""
