# Audio files of one command shared cached steps

**Found by** an independent model-run test of the command line.

**How it showed:** `edit --audio fr=fr.wav --audio de=de.wav` saved the French sound as German, `upload film.mp4 --audio
fr=fr.wav` panicked, and a dub took another file's origin and was 1.4 s early (3 of 3 each).

**Cause:** A step's key omitted file names, and all inputs of a command share one work directory.

**Fix:** `Input::run_step` computes the key itself and includes the input's role (`film`, `audio:LANG`, or its remux),
so no caller can omit it.

**Cost:** None. Work that 0.2.0 left unfinished is repeated.

**Test:** `audio::gives_each_audio_file_its_own_sound`.
