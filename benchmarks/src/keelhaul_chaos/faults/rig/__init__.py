"""Goes on a node's PYTHONPATH, so that Python runs `sitecustomize` in each of its processes."""
