# S104: a URL's query was shown

**Found by** the independent testers of settings and of model servers (models).

**How it showed.** `keelhaul check` printed it beside a warning, and `/v1/status` in the alert for a refused file.

**Cause.** A finding held the whole URL, and so did the error for a URL that is listed twice.

**Fix.** Both cut the query off.

**Tests.** `tests/contract/cli/test_check_prints_query.py` and `tests/contract/cli/test_status_shows_a_query.py`.
