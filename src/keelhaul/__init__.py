"""Keelhaul routes every step of multi-step AI jobs across unequal model servers."""
