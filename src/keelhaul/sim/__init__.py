"""Simulated model servers and traffic. The scheduler imports nothing from here."""
