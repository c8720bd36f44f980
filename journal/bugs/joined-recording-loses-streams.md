# Concatenated recordings lost streams

**Found by** an independent model-run test of media handling.

**How it showed:** `cat a.ts b.ts` with other PIDs, a silent first part or another audio codec lost the second picture
or sound without a note (3 of 3).

**Cause:** A track follows one stream, the join dropped audio whose format the probe had not seen, and ffprobe shows no
packets of streams that start after its probe.

**Fix:** The upload refuses streams that follow each other, a codec change on one PID, a sole audio stream that starts
in a later recording, and unlisted streams in a file whose clock jumps. Streams that a join drops get a note. A first
attempt trusted ffmpeg's "New video stream" warning, which it omits when a later stream's packet comes first, so the
stream count decides.

**Cost:** Such files must be joined with ffmpeg first. An MPEG-TS source is read once more.

**Test:** `failures::refuses_concatenated_recordings_with_different_streams`.
