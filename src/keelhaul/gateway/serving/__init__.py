"""What any replica of a partition does to answer a request."""
