"""Clients that use every feature, beside mock servers whose whole text is recorded."""
