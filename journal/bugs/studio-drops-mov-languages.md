# Studio dropped the audio languages of a MOV file

**Found by** an independent model-run test of the clients.

**Symptom.** English and French tracks from ffmpeg were saved without languages (3 of 3).

**Cause.** QuickTime stores Macintosh language codes, for which the demuxer reports `und`.

**Fix.** From packaging version 3, Studio maps the codes 0 to 94 and 128 to 138. It does so only in QuickTime files, because MP4 has no such codes.

**Cost.** A MOV file whose muxer left the field at 0 counts as English, as it does for ffmpeg.

**Test.** "an MP4 in QuickTime format keeps its audio languages" in `studio-ingest.test.js`.
