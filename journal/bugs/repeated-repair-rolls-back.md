# Repeating a repair made a superseded revision the latest

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** The repair of such a revision exits with 1, so a retry is likely, and the retry found the revision intact
and returned to it.

**Cause.** One command both repairs a revision and returns to it, and only a run that restored a pack counted as a
repair.

**Fix.** The catalog records a source before it restores a pack of a superseded revision, and its later runs are repairs
too. The first fix kept that record on the device, so a repeat on another one still rolled back. An option for every return
to an earlier file was rejected: it breaks the documented use of `--revision-of`, and `import`.

**Cost.** One catalog command for such a repair. To return to that file afterwards, `upload` needs `--rotate-keys`.

**Limit.** If the packs return before the first run, the command is the documented return to that file.

**Test.** `repair_of_an_earlier_cut_and_its_repeat_on_any_device_keep_the_latest`.
