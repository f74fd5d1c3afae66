"""What the recent traffic would meet on another pool, or at another load.

A node samples its recent jobs as traces, which hold no text (`traces`). From those come each
model's speed (`speeds`) and each attempt's chance of being right (`rightness`). The real router
then runs the traces on a virtual clock (`replay`), and `forecast` corrects the result by how far a
replay on the present pool is from what really happened.

`demand` is the far cheaper estimate for an autoscaler.
"""
