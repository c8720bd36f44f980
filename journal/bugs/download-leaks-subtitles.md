# `download` wrote plaintext to a readable directory

**Found by** an independent model-run test of the command line.

**Symptom.** Subtitles and chapter titles lay in `/tmp` with mode 0644, for good after a crash.

**Cause.** ffmpeg's side inputs went to `tempfile::tempdir()`, which applies only the umask.

**Fix.** They go into the output's private work directory, which the next run empties.

**Cost.** None.

**Test.** `download_writes_no_plaintext_to_the_temporary_directory`.
