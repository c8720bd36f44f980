# Cues and sound of a CMAF file were early

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** In a fragmented MP4 with negative composition offsets, a cue at 3 s was saved 80 ms before its frame.

**Cause.** In fragments, ffmpeg 5.1 adds the magnitude of the most negative offset to every frame's time. The film
starts at its first frame, so all other streams lost that time.

**Fix.** From packaging version 3, the time of the first fragment's first frame is read from the file and compared with
ffmpeg's. Sound, subtitles and chapters start that much earlier. A dub's own picture is treated alike.

**Cost.** If the movie box also has frames, ffmpeg leaves a gap after them, so those few precede their sound. The lead's
missing cues did not reproduce in packet lists of 12 fragmented files. ffmpeg's muxer omits the empty samples between
cues there, so such a file itself shows each cue until the next.

**Test.** `subtitles::keeps_cues_and_sound_in_sync_with_fragments_that_have_negative_offsets`.
