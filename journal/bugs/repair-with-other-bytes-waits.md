# A repair that could not restore the picture waited for 5 minutes, and named no cause

**Found by** an independent model-run test.

**Symptom.** After an upgrade of ffmpeg, or for a film that 0.1.0 or the other program had saved, the repair failed only after 5 minutes. `--revision-of` then needed a second run.

**Cause.** Packs interleave all tracks. The upload waited for each lost pack with a chunk that it could reproduce, such as copied audio, and then moved those chunks, although no link could play them.

**Fix.** If the file has other bytes for every lost chunk of the main track and of its renditions, nothing is awaited or moved. Every incomplete repair names the tracks whose bytes differ. A repair that restores any picture still waits, because a pack that returns would otherwise be stored twice.

The bytes themselves [cannot be restored](repair-of-encoded-film-fails.md): a link pins their hashes, and only the same encoder yields them. An encoder of our own in both programs would repair no saved film.

**Cost.** Old links to only the audio or the subtitles of such a film stay dead.

**Test.** `source_with_another_picture_fails_without_a_wait_and_replaces_it_in_one_run`, in simulation.
