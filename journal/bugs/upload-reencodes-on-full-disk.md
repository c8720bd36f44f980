# A full disk turned a copy into a lossy encoding

**Found by** an independent model-run test of the command line.

**How it showed:** With `TMPDIR` at 70% of the film's size, `upload` saved 4.8 of 22.6 MB as a re-encoding (3 of 3).

**Cause:** Every error of a copy was a reason to encode.

**Fix:** Signals, system error messages and I/O errors are `SystemFailure` or `Io`, which fail the command.
`separate_copy_failure` decides this for video and audio.

**Cost:** A source on which the copying ffmpeg crashes is refused instead of encoded.

**Test:** `environment::fails_instead_of_encoding_when_the_machine_interrupts_a_copy`.
