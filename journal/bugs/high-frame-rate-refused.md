# Video at 144 frames/s failed

**Found by** an independent model-run test of media handling.

**How it showed:** "Argument list too long; install ffmpeg 5.1 or later" (3 of 3).

**Cause:** A span's filter graph exceeded Linux's 128 KiB per argument, and every spawn error was reported as a missing
program.

**Fix:** Such a span is halved until its graph fits. Spans that fitted are unchanged, and so are their chunks.

**Cost:** None.

**Test:** `timing::thins_out_144_frames_per_second`.
