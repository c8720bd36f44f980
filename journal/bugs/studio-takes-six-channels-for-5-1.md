# Studio took any six channels for 5.1

**Found by** the model that fixed `studio-center-channel-on-left`.

**Symptom.** A tone in the back center of 6.0 PCM was missing from the saved film.

**Cause.** The downmix knew only the channel count, and discarded the fourth channel as 5.1's LFE.

**Fix.** `channels.rs` reads the layout from QuickTime's `chan` box, MP4's `chnl` box, the mask of WAVE or FLAC, AAC's
program config element or Opus's mapping family. PCM and FLAC are mixed by their declared speakers. AAC and Opus in
another layout are refused, because browsers do not report the order of the decoded channels. Channels without a layout,
such as PCM in Matroska, are taken for 5.1 with a note, as `upload` does. A repair of packaging version 2 keeps the old
downmix.

**Cost.** Studio refuses six-channel AAC that is not 5.1.

**Test.** In `studio-ingest.test.js`, "the downmix of ... keeps ... on its side", "six channels without a layout are
reported as taken for 5.1" and "6.0 AAC.mp4 is refused". No test has a `chnl` box, a reordered 5.1 tag or an Opus
mapping.
