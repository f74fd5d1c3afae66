"""Decides from failures which servers are unwell, and finds out when they have recovered."""
