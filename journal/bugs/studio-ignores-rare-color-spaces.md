# Studio took rare color spaces for untagged video

**Found by** a model-run review of the media code, and reproduced on the release programs.

**How it showed:** RGB 40,180,60 with the SMPTE 240M matrix played as 49,199,63 after "copied without loss", in VP9,
H.264 and AV1. DCI-P3 and BT.470M primaries were ignored too. The command line converts them correctly.

**Cause:** The demuxer reports a code point that WebCodecs cannot name as undeclared. Studio then assumed BT.601 or
BT.709, and wrote that into the copy.

**Fix:** `color-space.ts` adds the missing code points to the demuxer's tables. A decoder cannot be configured with
them, so Studio refuses the file and names the property. A repair with packaging version 1 or 2 is unchanged.

**Cost:** Such files need another export or the command line. Studio imports an internal module of Mediabunny.

**Test:** In `studio-ingest.test.js`, the refusals of "SMPTE 240M.webm", "YCgCo.mp4" and "DCI-P3.mkv".
