# W115: an operator's tag erase said "done" for the wrong tenant

**Found by** an independent tester (a model), on real nodes.

Where no key has a tenant, jobs may still name one. An operator's erase with no `?tenant=` acts on `default`, so it reported that it was done with 0 jobs while the same key listed jobs under the tag.

**Fix.** The first call, which asks for the bound, gets 400 if `default` has no job with the tag and another tenant has.

| other options | why not |
| --- | --- |
| Act on every tenant | Tenants choose their tags alone, so one tenant's erase would destroy another's jobs. |
| Refuse whenever another tenant has the tag | A program that erases its own jobs would fail once somebody else used the same word. |

**Test.** `test_a_tag_call_for_the_default_tenant_is_refused_if_only_others_have_the_tag` in `tests/operations/test_late_requests.py`.
