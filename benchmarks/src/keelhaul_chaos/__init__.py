"""Fault tests on real processes: record what clients and servers saw, then check each promise.

Nothing here looks inside a node. `clients/` writes the record, `faults/` breaks things, and
`checks/` reads the record alone, so the three may run on different machines.
"""
