"""The settings that a cluster commits, and the rules by which they change. This does no I/O.

A file *declares* entries, with its secrets taken out. `changes` says what that makes of the
committed `Settings`: a reload's edits go through `merging`, and then `limits`. Each process keeps a
`Copy` of the settings, and `secrets` puts its own file's secrets back in.
"""
