"""Admission control: decides whether the scheduler has room for a new job."""
