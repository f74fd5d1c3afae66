# J144: a strict schema failed values that pydantic itself writes

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** `parse(response_format=Model)` got 502 for the durations `PT1H5S` and `P1Y35D`, for "abc" under `^[[:alpha:]]+$`, for an `HttpUrl` with `[` or `|` in its query, and for a `re.Pattern` in Python's syntax. Release 0.6.0 passed them.

**Cause.** Formats and patterns were read only as the standards have them, which is narrower than pydantic.

**Fix.** A duration's skipped unit is filled in, what browsers leave unescaped after a URL's host is escaped, and a `regex` may be one that Python compiles. POSIX, nested and combined classes are rewritten as plain ones, and either reading of the pattern may match.

**Second fix.** A tester (a model) found that Hindi and Thai failed `^[\w ]+$` in any `response_format`, as on 0.6.0, since Python's `\w` lacks their marks. A further reading takes marks for letters. A strict check also stops at the first reading that matches, because the ASCII one backtracked on "Peña" under `^(\w+\s?)+$` until its time was up. A loose format needs every reading, and so still runs out of time there.

**Third fix.** The next tester (a model) found that only `\w` brought that reading, so Hindi still failed `^[^\W\d_]+$` and `^\b.+\b$`. Now `\W`, `\b` and `\B` bring it too.

**Last fix.** [Libraries now check schemas](../libraries-check-schemas.md). That ended four of the cases which were left: a space in `mailto:`, `\pL{1,255}`, many patterns that were slow to compile, and a loose format that backtracked. A digit beyond ASCII still does not match `\d`, on purpose, and the manual says so.

**Test.** `tests/backends/test_values_of_pydantic.py`, which compares each class with pydantic on every ASCII character.
