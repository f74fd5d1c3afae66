"""The TOML file that every node shares."""
