# Importing a catalog, and keeping a file's streams in Studio

A cooperative that moves in has a spreadsheet, and films whose subtitles and 5.1 sound are inside their files.

## The command

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Text encoding | UTF-8, a byte order mark, or `--encoding`, in one library call. An invalid byte is an error with its line | The first version (3f39735b) fell back to Windows-1252, which would have published a Polish or Russian catalog as garbled text |
| Separators and prices | The header's first separator, since no column name has one. A decimal comma, but no `1,000` | |
| Bad rows | Before any upload, the listing's rules run on a placeholder film, each film's headers are probed, and its subtitle files parsed | The first version only opened the files. Reading all packets would read the catalog twice, so truncation still fails only its row |
| Resuming | A file beside the CSV has a hash of each finished step's inputs | Repeating the uploads would be correct, but would read every film again |

## Subtitle streams

Mediabunny demuxes no subtitles. The track names must be the command line's, because `--revision-of` and repairs compare them, and those
depend on ffmpeg's language codes and flags. So Studio reads the packets with the readers that we already had for chapters and edit lists, writes
the document that ffmpeg would extract, and shares the parser, the names and the alignment. A test compares both programs' names, labels and cues for seven files.

The command line stays with ffmpeg. Using the new readers there would have risked the chunks of stored films, and it needs ffmpeg for the other containers anyway.

Matroska has no complete index of its cues, so Studio reads such a file once more. Compressed and non-UTF-8 streams are left out with a note.

## 5.1 sound

| `AudioEncoder` on Linux | Chromium 156 | Firefox 153 |
| --- | --- | --- |
| Opus, 1 or 2 channels | Yes | Yes |
| Opus, 6 channels | No | Yes |
| AAC or FLAC | No | No |

Chromium decodes six channels of AAC, FLAC, Vorbis and PCM, but no AC-3 or E-AC-3, which Studio still refuses. AAC and Opus are copied. The rest goes through four
encoders, whose packets are joined as multistream Opus with libopus's own mapping. One path serves both browsers.
Chromium's encoder exceeded its target by 1.6 times on a pure tone, so the streams get 264 kbit/s in all, which stays below the limit of 550 even if it doubles.

A stereo downmix beside it would suit more devices, but would be a track that the command line lacks. WebKit offers Opus in MP4 only where the system decodes it in
several channels (265813@main), while Jellyfin reports that Safari plays only stereo. We had no Safari to test.

All of this belongs to packaging version 5. A repair of an earlier film still mixes down and leaves the subtitles out.
