# L128: a snapshot from before `finalize` served alone

**Found by** the independent tester of membership (a model).

**How it showed.** One node on 0.6.0 was upgraded, grown to three and finalized. Its machine was put back to a snapshot, release and all. It denied the cluster's jobs and accepted others, for good, while the two new nodes dialled it.

**Cause.** A finalized dialler offered only protocol 5. The old release refused it before reading the greeting, which told of the growth.

**Fix.** A dialler offers every version that its release knows, so the old one reads the greeting and saves the membership. The dialler then refuses the answer, and a link carries nothing until the dialler has confirmed it. The tester proposed a second dial after a refusal, which would have used up part of the old release's 0.5 s.

**What remains.** A snapshot whose secret or certificate authority has since been retired cannot tell its members from strangers. Waiting for any caller that fails the proof would let a runner with a stale secret keep a single node from starting, so we did not build that. The guarantees now say what "in reach" needs. A release that raises `OLDEST` must think of this case again.

**Test.** `tests/membership/test_snapshot_from_before_finalize.py`.
