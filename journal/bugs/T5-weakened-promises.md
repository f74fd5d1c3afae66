# T5: the manual had weakened promises

**Found by** a reading of the project's own journal, docs, notes and tests (a model).

**How it showed.** "Never a right answer" had become "never a committed result", the 10 s limit excused a lack
of CPU, and the cases that can lose jobs had left `guarantees.md`.

**Cause.** Each was changed to fit a bug.

**Fix.** They are restored with the fixes of C5, C14 and J10, and `guarantees.md` lists what can lose jobs.

**Test.** Those bugs' tests.

**Cost.** None.
