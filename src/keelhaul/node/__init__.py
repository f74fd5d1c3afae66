"""The shell that gives the cores sockets, disks and time."""
