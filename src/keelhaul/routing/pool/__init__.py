"""The state of a cell's models and servers, and of the work on them."""
