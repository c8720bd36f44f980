# A power failure left an empty output

**Found by** an independent model-run test of the command line.

**Symptom.** 5 to 30 s after a successful `download` or `seek`, the output had its name and no bytes.

**Cause.** The file was renamed without a flush, and the journal was then removed.

**Fix.** The file is flushed before the rename, and its directory before the journal goes.

**Cost.** The command waits for the disk.

**Test.** `output_that_cannot_be_flushed_does_not_appear`, in which `fsync` fails.
