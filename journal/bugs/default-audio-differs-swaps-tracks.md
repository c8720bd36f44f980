# Studio and the command line chose different default audio

**Found by** an independent model-run test.

**Symptom.** With two enabled audio tracks, the next upload of the file exchanged English and French under their labels.

**Cause.** Studio's demuxer prefers the higher bit rate, and the command line the first track. The same file was mapped by number.

**Fix.** [One inventory](../stream-inventory.md) chooses the default for both. Revisions without a record of their streams are matched by content and language.

**Cost.** A film from an earlier Studio can need `--map` once.

**Test.** `web/tests/studio-inventory.test.js`, and `numbers_from_another_program_select_no_track`.
