# T6: the changelog left out upgrade steps of 0.4.0

**Found by** a reading of the project's own journal, docs, notes and tests (a model).

**How it showed.** It did not say that the peer protocol had changed, or that 0.3.0's `status` fails against
0.4.0.

**Cause.** They were overlooked.

**Fix.** The changelog says both, and `api.md` that a keyed chat's 504 may be repeated.

**Test.** None, as it is text.

**Cost.** None.
