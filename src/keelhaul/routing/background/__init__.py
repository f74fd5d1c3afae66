"""Background jobs, which run on the capacity that normal jobs leave."""
