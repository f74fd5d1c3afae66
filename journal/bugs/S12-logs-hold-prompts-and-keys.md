# S12: logs held prompts, and a URL's key reached logs, spans, metrics and jobs

**Found by** the first independent review of the edges (a model) and the independent tester of the connectors
to model servers (a model).

**How it showed.** The line for a failing server held the prompt that its error quoted, or the output's own
member names. A `?key=` in a server's URL was written wherever the URL was.

**Cause.** A failure's whole message was logged, and a server was known everywhere by its whole URL.

**Fix.** The log gets only keelhaul's own words of a failure. A schema error names only members that the
schema names. The log's formatter, spans, alert labels and stored routing cut each URL before its query.

**Test.** `tests/operations/test_secrets_stay_out.py`.

**Cost.** Servers that differ only in their query look alike in those places. Jobs stored by earlier releases
keep the URL until they expire; only an operator's key shows it.
