# Subtitle streams that an export had copied could not be repaired

**Found by** a model-run review, and confirmed on real processes.

**Symptom.** An export with other keyframes and no subtitles copied three tracks of the first file. After the loss of all packs, both
files were uploaded again. The second upload failed after 313 s, and its revision's links could not read those tracks.

**Cause.** A copy has new keys, and a repair reproduced it only from `--subtitle`, which cannot name `subtitle:eng:2` or
`subtitle:eng:forced`.

**Fix.** A repair copies the track again, from the revision before the first one that has its chunks. If a pack of that track has no
holder, a note names the revision to repair first. Chunks are compared by their hashes, so a wrong copy restores nothing.

**Cost.** One status request and one download for each such track. If holders do not answer, each can take 60 s.

**Slow repairs.** Ten random histories of five commands were repeated after the loss of all packs. Thirteen commands took 307 to 317 s,
each with one logged wait of 5 minutes for a pack that also held chunks from other files, as the manual says. The others took under 30 s.

**Test.** `repair_copies_subtitle_streams_from_the_earlier_revision_again`.
