"""What only a partition's leader does for a request."""
