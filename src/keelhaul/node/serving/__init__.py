"""A client's request, from the node that it reached to the shard's owner and back."""
