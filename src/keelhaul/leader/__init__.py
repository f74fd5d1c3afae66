"""What the leader of a partition decides: acceptances, time-outs, and who runs what. No I/O."""
