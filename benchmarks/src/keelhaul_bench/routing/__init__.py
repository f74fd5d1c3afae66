"""Routers, ours and its rivals, driven through simulated worlds on a virtual clock."""
