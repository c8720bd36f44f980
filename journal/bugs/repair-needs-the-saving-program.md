# Only the program that saved a film can repair it

**Found by** an independent model-run test.

**Symptom.** After the loss of every replica, `upload` does not restore a film that Studio copied from the same file.

**Cause.** Of five small H.264 files that Studio had saved, the command line reproduced no video chunk, and the AAC chunks of the three
MP4 files with sound but not those of the MKV file. In the one that was compared, the sampled packets had equal lengths and times, but Studio counts
time in 1/120,000 s, and ffmpeg in the source's 1/12,800 s. Those counts are part of each segment. Renditions come from different encoders.

**Still open.** The repair now [fails at once](repair-with-other-bytes-waits.md), and names the track. Copying with the saved track's timescale
was not built. It could restore a copied picture, but not the renditions that Chromium has encoded.

**Test.** The expected failure in `web/tests/studio-repair.test.js`.
