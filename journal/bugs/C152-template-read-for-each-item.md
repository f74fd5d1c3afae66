# C152: a long template was scanned anew for each item

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A `prompt` of `{{` and 8 million letters, with 256 items, made another tenant's chats take 5 to 7 s or get 503.

**Cause.** Checking, measuring and sending an item each scanned the template, at about 120 ms.

**Fix.** A job scans each template once, and keeps the offsets of its names. A bound on a name's length would not have done: 20,000 unclosed names of 255 letters cost nearly as much.

**Test.** `tests/contract/jobs/test_template_is_read_for_each_item.py`.

**Cost.** Eight bytes for each name, and a small object for each template.
