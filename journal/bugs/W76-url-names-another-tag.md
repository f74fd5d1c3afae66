# W76: a URL that is not UTF-8 named another tag or tenant

**Found by** the tester who checked the promises on the first fixes (a model), as a lead.

**How it showed.** `DELETE /v1/tags/%ff` erased the tag that is those three characters. Trying the whole kind
showed more: `?tenant=%ff` named the tenant U+FFFD, `/v1/tags/a#b` erased `a`, and the client dropped half of a
surrogate pair from a name, as a command line in another encoding gives.

**Cause.** The URL library decodes leniently, and encodes leniently too.

**Fix.** The dispatcher answers 400 to any such path or query. The client refuses such a name, and bytes.

**Test.** `test_a_url_that_spells_no_tag_erases_none` and `test_a_name_that_a_url_would_change_is_refused`. Both
failed before the fix.

**Cost.** None.

**Tried.** 200,000 random names of awkward characters, each encoded in two ways, all came through a path and a
query unchanged. So valid text needs no decoder of our own.
