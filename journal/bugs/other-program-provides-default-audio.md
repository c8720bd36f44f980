# An MPEG-TS film got another program's sound

**Found by** a model-run test of packaging.

**Symptom.** In a file with several programs, the audio streams of all became tracks, and the first of them was the default.

**Cause.** Packaging ignored the programs.

**Fix.** Packaging version 3 leaves out the streams of other programs than the video's, with a note. If that program has no audio, programs
without video are kept.

**Cost.** `--revision-of` keeps the other programs' tracks that an earlier release saved, until `--remove-track` drops them.

**Test.** `version_3_leaves_out_the_sound_of_other_mpeg_ts_programs`.
