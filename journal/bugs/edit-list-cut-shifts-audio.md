# Sound was early after a cut in the middle of an edit list

**Found by** a model-run test of packaging.

**Symptom.** With cuts at four positions, the later sound was 40 to 80 ms early in ALAC, 20 to 90 ms in FLAC, and within 20 ms in AC-3 and
PCM, measured in steps of 10 ms. No note says so.

**Cause.** ffmpeg hides the packet that contains the start of a later edit, and gives the next packet that edit's time. The error is less than
one packet, which at 48 kHz is 85 ms in ALAC and 96 ms in FLAC. It does not add up over cuts.

**Options.**

| Option | Why not |
| --- | --- |
| Keep ffmpeg's edits and correct the timestamps | The hidden packet's audible part stays missing: up to 0.1 s of silence at each cut |
| One filter graph with `asplit`, `atrim` and `concat` | An excerpt that goes back buffers everything between: up to 8 GB for two hours of 5.1 |
| Decode to a file, and cut that | The same size on disk |

**Fix.** Each excerpt has its own decoder, which ignores the edit list, seeks to 1 s before the excerpt, and cuts by samples. All
feed one encoder. The cost is two processes per edit, only for streams with several edits.

The bytes change, and audio shares packs with the picture, so this is packaging version 4: a repair of an earlier title
reproduces its early sound, and `--revision-of` corrects it. A dub is always cut exactly, because `edit` keeps a title's
version. Its repair therefore packages it again by packets if the exact cut does not yield the saved chunks.

**Test.** `keeps_long_audio_frames_synchronized_after_a_cut_in_an_edit_list` and `cuts_repeated_and_reordered_excerpts_at_their_samples`.
