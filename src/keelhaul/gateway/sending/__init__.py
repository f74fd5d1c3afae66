"""What the process that took a request does to get it to a partition, and the answer back."""
