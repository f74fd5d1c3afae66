"""Processes, timers and sockets: what drives the cores."""
