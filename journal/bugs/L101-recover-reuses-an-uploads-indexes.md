# L101: `recover` used indexes that an upload already had

**Found by** the independent tester of the bucket (a model), by reading.

**How it showed.** It was not seen on real nodes. A follower's stub may name an upload that reaches past its archive and its log. New jobs would get those indexes, and be dropped as uploaded.

**Cause.** The first entry followed only the log and the archive, and rows were compared by index alone.

**Fix.** It follows the last upload too, and rows are compared by key hash as well.

**Tests.** `tests/recover/test_made_folders.py`.
