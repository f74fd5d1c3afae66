# C90: closed links stayed in memory

In a soak of an hour, each of three nodes grew by about 1 MiB a minute. A census of the heap, taken in a forked copy every two minutes, showed two causes.

- **A leak.** A link kept one of its own bound methods, which made a cycle. A node probes each peer every 4 s, and the collector froze those links unscanned,
  so they stayed until memory had grown by 256 MiB. That was about 0.2 MiB a minute with two peers. The link now keeps the plain function.
- **Bounded caches that fill slowly.** The prefix index held 22 MiB after 40 minutes and was not yet full. The remembered labels and the tags' keys are much smaller.
  The cache of tags' keys now has 512 entries in place of 4,096.

The test is `test_a_closed_link_is_freed_without_a_collection`.
