"""`keelhaul recover`: one new cluster from what is left of the disks of an old one.

Start with `recovery.py`. All of it runs while the folders' nodes are stopped.
"""
