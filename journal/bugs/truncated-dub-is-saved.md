# A truncated dub was saved with silence

**Found by** an independent model-run test.

**Symptom.** The last 40% of dubs from WAV, FLAC, MP3 and a preallocated M4A file were silent.

**Cause.** Declared lengths were compared only for video.

**Fix.** An audio file is compared with its `data` chunk, declared duration or last Ogg page, and its end must decode. Studio checks WAV, FLAC and MP3 too. A repair accepts what earlier releases saved.

**Cost.** None.

**Test.** `refuses_a_dub_that_is_shorter_than_its_header_declares`, and `web/tests/studio-inventory.test.js`.
