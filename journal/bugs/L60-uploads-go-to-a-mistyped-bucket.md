# L60: uploads went to a mistyped bucket

**Found by** a tester (a model). Never released.

**How it showed.** A leader was reloaded with another prefix. It uploaded there and dropped its copies, with no alert. Once the file was mended, those jobs answered 503.

**Cause.** `[archive]` is each node's own, and nothing tied the log to a place. We had counted on the other nodes' alerts.

**Fix.** Each shard's folder has an empty object, `home`. A leader whose log names any upload writes only where that is. Committing the URL instead would have kept a bucket from being moved.

**Test.** `test_nothing_goes_to_another_bucket_and_a_lost_upload_is_noticed` in `tests/bucket/test_uploader.py`.
