# An upload that barely does not fit is refused late (open)

**Found by** the control run of the script of [another bug](wiped-archive-blocks-uploads.md).

**Symptom.** Uploads filled four tabs beside one directory archive. Usually the eighth was refused after 5 s. In 3 of 8 runs the seventh
was, after 41 to 63 s. The error named the lack of space.

**Cause.** Not traced.

**Test.** `tests/known-bugs/storage/space-refusal-is-late.py`, which fails in about 1 of 5 runs.
