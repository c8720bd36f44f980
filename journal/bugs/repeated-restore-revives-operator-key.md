# Repeating a restore forgot `--replace-operator`

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** After the repeat that `/ready` advises, the leaked operator key worked again (3 of 3). A second
`--without-archive` dropped the first, and the option was forgotten for an archive that the backup did not list
(skipped-archive-stops-cluster).

**Cause:** `restore` overwrote the pending choices, and ignored the rejection of an unknown archive's retirement.

**Fix:** A repeat adds to the pending choices and prints them. An unlisted archive gets a retired row.

**Cost:** A choice is undone only by emptying the data directory.

**Test:** `restore::repeated_restore_keeps_the_earlier_choices`.
