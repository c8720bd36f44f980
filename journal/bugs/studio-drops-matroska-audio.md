# Studio dropped audio tracks of an MKV file

**Found by** an independent model-run test of the clients.

**How it showed:** mkvmerge's remux of a two-language MP4 was saved with one language, and a film whose only audio
track has zlib compression was saved silent. Neither got a note (4 of 4).

**Cause:** The page's demuxer omits a track that is disabled or compressed, and mkvmerge disables the tracks that an MP4
does not start with.

**Fix:** The demuxer reads every audio track's `FlagEnabled` as 1, so Studio keeps the track, as the command line does.
Studio also counts the file's tracks itself. It notes those that the demuxer omits, and refuses the file if no audio
remains. The same applies to an added audio file. A repair with packaging version 1 or 2 only gets the note.

**Cost:** Compressed audio needs a remux or the command line.

**Test:** In `studio-ingest.test.js`, "an MKV keeps a disabled audio track, and reports what is left out".
