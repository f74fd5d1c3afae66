"""On the path of the nodes of a plan that is `hurried`."""
