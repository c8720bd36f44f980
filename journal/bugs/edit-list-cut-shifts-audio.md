# Sound is early after a cut in the middle of an edit list

**Found by** a model-run test of packaging. It is open.

**Symptom.** With cuts at four positions, the later sound was 40 to 80 ms early in ALAC, 20 to 90 ms in FLAC, and within 20 ms in AC-3 and
PCM, measured in steps of 10 ms. No note says so.

**Cause.** ffmpeg hides the packet that contains the start of a later edit, and gives the next packet that edit's time. The error is less than
one packet, which at 48 kHz is 85 ms in ALAC and 96 ms in FLAC. It does not add up over cuts.

**Fix.** None was tried. Audio would have to be decoded without the edit list, and then cut by samples.

**Test.** `keeps_long_audio_frames_synchronized_after_a_cut_in_an_edit_list`, which is expected to fail.
