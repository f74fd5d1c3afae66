# C1: a job whose record could not be read left the reports

**Found by** the first independent review of storage (a model).

**How it showed.** Starts that survived the shared decompressor counted fewer jobs, in silence.

**Cause.** `facts_of` returned nothing on any error of decoding.

**Fix.** It falls back on what the record's header says, so the job is still counted. Raising is no option, since a job
that is being failed for an unreadable record must still end on every replica.

**Test.** `test_a_job_with_an_unreadable_record_can_still_be_failed_and_counted` in `tests/jobs/test_packing.py`.

**Cost.** None.

**What remains.** A row that 0.4.0 stored without its facts for this reason stays out of reports until it expires.
