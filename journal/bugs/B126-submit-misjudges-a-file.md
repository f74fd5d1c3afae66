# B126: `submit` refused a valid job, and sent part of some bad files

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** A workflow's job with `output_from` was refused. With an empty tenant in one job, or an image that made one too large, the others ran.

**Cause.** `output_from` was checked against no steps, the tenant was not checked, and images were added after the check.

**Fix.** A workflow's `output_from` is left to the cluster. The tenant is checked, and so is each job with its images.

**Test.** `tests/cli/test_submit_misjudges_a_file.py`.
