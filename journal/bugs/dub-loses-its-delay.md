# A dub lost its delay

**Found by** an independent model-run test of media handling.

**How it showed:** `--audio fr=dub.mkv`, whose sound starts 0.6 s after its picture, was 0.6 s early throughout (2 of 2
containers).

**Cause:** The origin was the first audio sample, in the command line and in Studio.

**Fix:** The origin is the file's first picture, as for a film, or time 0 in MP4 and Matroska without video. A start
past the film's end counts as a timecode. In a title of packaging version 1 or 2, a difference of up to 25 ms is
ignored, so that its chunks stay reproducible.

**Cost:** One more ffprobe process for a dub with video.

**Test:** `audio::keeps_the_delay_of_a_dub_in_its_container`, `studio-ingest: an audio file keeps its distance from its
own picture`.
