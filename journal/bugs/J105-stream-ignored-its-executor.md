# J105: a stream fell silent when its job returned to its first executor

**Found by** an independent tester of the fixes (a model). No release had it.

**How it showed.** A chat's runner was paused, and then the leader and the job's second executor died. The stream stood at 3 of 200 words until the step ended.

**Cause.** Since W139's fix, watchers follow only the highest hand-out that they have seen. The surviving claim had a lower one.

**Fix.** Each `Watch` gives the number for the text. Once a leader has settled, that is at least the first of its term. A leader of 0.6.0 gives none, and then watchers follow any text, as in that release.

Our first version froze every stream for 3 s when a leader hung, as another tester found: the next leader gave lower numbers until it had settled. An executor now keeps the highest.

**Tests.** `tests/gateway/test_streams_flow_through_a_fail_over.py` and `tests/gateway/test_stream_returns_to_its_first_executor.py`.
