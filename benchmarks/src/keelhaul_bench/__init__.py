"""Benchmarks. The scheduler imports nothing from here."""
