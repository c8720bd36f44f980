# A resumed import probed every film again

**Found by** an earlier model-run test.

**Symptom.** For 200 rows, it took 55 s on a loaded machine to show progress.

**Cause.** The check ran ffprobe on each video, and hashed those of equal length.

**Fix.** Videos that [the progress file](../import-records.md) knows by path, length and time are not read, except with `--check`.

**Cost.** None. The new time was not measured.

**Test.** `moved_catalog_applies_only_its_changed_cells` repeats an import without ffprobe.
