# Studio said "Saved" for a film that it had not repaired

**Found by** an independent model-run test of Studio.

**Symptom.** After 5 minutes Studio said "Saved". The badge stayed Unavailable, and earlier links were dead.

**Cause.** Chromium's H.264 encoder gives other bytes on each run at 480p, and packs interleave all tracks, so no pack
was reproduced. Studio hid the copy under new keys.

**Fix.** The chunks that are reproduced move into new packs, so old links read the copied video and the audio again.
Studio names what stays lost, and offers "Save as a new version", which shares those packs. The badge describes the
latest revision, and says if an earlier one lacks a part.

**Cost.** Old links never get the lost sizes back. Relocated chunks use quota a second time.

**Limit.** The script that showed the bug still fails, because it requires "Saved" and a healthy badge. That needs the
lost bytes, or a new latest revision, which a repair must not add. A second script checks what a repair can promise,
on the same 720p film and real processes (1 run). The latest revision stayed, Studio named `video:480p`, and of five
links to single tracks only that one was dead. "Save as a new version" then took 12 s, all five tracks downloaded, and the
badge was "Safe, except earlier links".

Other bytes cannot replace the lost ones, because a link pins the Merkle root over the chunks' hashes. Chromium gives OpenH264 one slice for each thread,
with two or more from 640x480, and WebCodecs has no thread count. In Chromium 156, five encodings of the same 75 frames
at 854x480 gave five results, also with the baseline profile, a constant bit rate, real-time latency, a content hint,
temporal layers or `prefer-software`. A fixed quantizer is unsupported. H.264 at 640x360 and VP9 at 854x480 each gave
one result. VP9 might therefore pass on one machine with one browser version, but it would change the codec that every
viewer of these sizes needs, and repair no saved film, so H.264 stays.

**Test.** `repair::source_that_yields_other_bytes_restores_the_rest_and_names_what_stays_lost`, and
`studio-repair.test.js`.

**Expected failure.** `tests/known-bugs/studio/repair-of-encoded-film-fails.mjs`.
