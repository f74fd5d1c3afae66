"""The settings that a cluster commits, and the rules by which they change. This does no I/O.

A file *declares* entries, with its secrets taken out. `changes` says what that makes of the
committed `Settings`. Each process keeps a `Copy` of those, and `secrets` puts its own file's
secrets back in.
"""
