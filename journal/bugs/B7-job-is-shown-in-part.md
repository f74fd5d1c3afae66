# B7: a job was shown only in part

**Found by** a model that tested the dashboard in a browser.

**How it showed.** Tool calls were an empty output. What was asked was cut, lost its lines, and was only a
chat's last message. Rows were cut at 390 px.

**Cause.** The page showed only `output` and 400 characters, and cut labels to one line.

**Fix.** It shows calls and all messages in a box that scrolls, and labels wrap.

**Test.** `test_a_job_shows_all_that_was_asked_and_the_calls_that_were_made` in
`tests/api/test_dashboard_for_support.py`.

**Cost.** None.
