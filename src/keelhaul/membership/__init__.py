"""Whose a data folder is, and how nodes find each other and form a cluster."""
