"""Where and when each step runs. No I/O and no clock."""
