"""What a job is, and how committed records change it. No I/O and no clock."""
