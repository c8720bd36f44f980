# Studio saved the trimmed start of a delayed track

**Found by** an independent model-run test of the clients, which wrote the edit list itself.

**Symptom.** A track had an empty edit, and then one that started inside its media. The 1.8 s that this hid were audible, and reported as copied
without loss (3 of 3). Hidden frames were shown likewise.

**Cause.** The demuxer only offsets the timestamps, and Studio took only the times below 0 for hidden.

**Fix.** From packaging version 3, a track starts with its first presenting edit. Earlier frames are left out, and earlier sound becomes silence,
also in an added audio file. A frame may precede the edit by half a tick and 1 ms, because muxer and demuxer round.

**Cost.** Such a track is re-encoded. Up to 67 ms of hidden sound count as an encoder's delay, and do not prevent a copy.

**Test.** "an MP4 track that is trimmed and delayed lacks its trimmed start" in `studio-ingest.test.js`. The next test has ffmpeg's own delays.
