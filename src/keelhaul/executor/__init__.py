"""Runs the jobs that a leader hands out. Events in, actions out, with no I/O and no clock."""
