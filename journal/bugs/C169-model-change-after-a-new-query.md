# C169: an `apply` of `model` shut a model off on machines with their own queries

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** After a key in a URL's query was rotated by a reload, an `apply` changed only `model`. Jobs for that model got `busy`.

**Cause.** The machine's entry shared neither a location nor `model` with the committed one, so it gave no secrets.

**Fix.** As a last resort, an entry stands for the present model that once had its name and `model`. Matching by name and address was rejected: a query can select a deployment, so a replaced model's entry would lend its URL to the successor.

**Limit.** An `apply` that changes `model` and also brings an unknown query still makes a new model, whose entry each file needs.

**Test.** `tests/contract/settings/test_model_change_after_a_new_query.py`.
