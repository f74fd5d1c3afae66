"""Which node a data folder belongs to, and how nodes find each other and form a cluster."""
