# C91: a planned stop named no witness if its only peer was late

**Found by** `make simulate` at `9e322dff`, in one schedule of 7,650: `PYTHONPATH=tests python -m simulation replay 3 2804`.

**How it showed.** With node 2 dead, node 0 made a planned stop, which ended within 0.8 s. It started again, and 15 s later was still asking for `--vouch`.

**Cause.** A stop names the peers that are up, once the dead ones have fallen out of reach. At that very tick node 1's echo was 0.56 s old, just over the 0.53 s that it was allowed.
So the stop named nobody and told nobody. Node 1 answered 0.1 s later. The failing disks, the narrow links and the refilled disk before it were all beside the point: a stall of
half a second at that moment did the same, also on five nodes.

**Was the wait needed?** At the restart, yes: with no witness, that disk cannot be told from a copy made at the stop. But the stop need not have given up so soon.

**Fix.** While the peers that are up make no quorum with the node, and would with those that have been silent for under 2.5 s, the stop waits. That holds before it names them and until they have heard it.
No rule of recovery changed. `spec/restarts.pml` already lets a stop name any set of the nodes that are up, so it covers the new choice.

**Cost.** A node that has just been cut off from a majority stops up to 2 s later. Peers whose connections have closed, as when a whole cluster stops, are not waited for.

| not chosen | why not |
| --- | --- |
| Name the silent peers too | If one is dead, the restart waits for its word. |
| Wait for a quorum until the driver's limit | The last nodes of a cluster that is shut down would each wait 3 s for nothing. |

**Tests.** `test_a_witness_that_stalls_for_a_moment_is_waited_for` scripts the stall, and its six cases failed before the fix. The schedule is kept as a test too.
On real nodes, `test_beside_a_peer_that_stalls_as_the_stop_ends` pauses the peer for 1.5 s. It failed in 3 runs of 3 before the fix, and passed in 6 of 6 after it.

**Limit.** A peer that stays silent for over 2.5 s is no witness, and a bare majority then waits as after a crash.
