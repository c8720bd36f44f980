# Repeating a repair made a superseded revision the latest

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** The repair of such a revision exits with 1, so a retry is likely, and the retry found the revision intact
and returned to it.

**Cause.** One command both repairs a revision and returns to it, and only a run that restored a pack counted as a
repair.

**Fix.** A device remembers the sources with which it has repaired a superseded revision, and their later runs are
repairs too. An option for every return to an earlier file was rejected: it breaks the documented use of
`--revision-of`, and `import`.

**Cost.** To return to such a file on that device, `upload` needs `--rotate-keys`.

**Limit.** On another device, or if the packs return before the first run, the command is the documented return to that
file.

**Test.** `repair_of_an_earlier_cut_and_its_repeat_keep_the_latest`.
