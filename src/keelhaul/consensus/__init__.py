"""Replicated logs, elections and recovery. No I/O and no clock."""
