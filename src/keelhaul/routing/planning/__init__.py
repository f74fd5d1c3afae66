"""Our policy: which model a step gets, who waits, and at what price."""
