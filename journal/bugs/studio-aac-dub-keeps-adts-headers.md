# An .aac dub from Studio stopped playback and corrupted downloads

**Found by** an independent model-run test.

**Symptom.** A dub that Studio had "copied without loss" from a plain `.aac` file did not play in Chromium, and `download` wrote a malformed MKV file with status 0.

**Cause.** The demuxer's packets keep their ADTS headers. The library's muxer strips them, but Studio uses it only to describe the stream, so the track declared raw AAC and stored ADTS frames.

**Fix.** Studio strips each header, and encodes a stream whose headers do not declare its channels.

**Cost.** None. Saved dubs must be added again.

**Test.** `web/tests/studio-inventory.test.js` compares the downloaded packets with ffmpeg's.
