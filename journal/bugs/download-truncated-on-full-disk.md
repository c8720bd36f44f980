# A full disk hid ffmpeg's errors

**Found by** an independent model-run test of the command line.

**How it showed:** `download` exited with 0 and an MP4 without an index. `upload` cached a truncated step and failed on
every repeat, or cached a damaged film as error-free (3 of 3 each).

**Cause:** ffmpeg 5 exits with 0 when it cannot write a trailer, and its standard error was a file on the full disk.

**Fix:** A thread reads standard error through a pipe. A storage error fails the step whatever the exit status is, and
an unparsable step discards the work directory.

**Cost:** One thread and up to 2 MiB per child process.

**Test:** `environment::keeps_no_step_whose_last_write_failed`.
