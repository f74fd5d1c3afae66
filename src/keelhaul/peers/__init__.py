"""Authenticated connections between workers, and calls over them."""
