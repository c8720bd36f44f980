# An independent test of moving in

A tester who had not written these features followed the manual, on real processes and in Chromium. The machine had a
load of 60 to 200 on 32 cores, so the times are upper bounds. No spreadsheet program was installed: the CSV files were written
by hand in their formats.

## Bugs, all fixed with a test

| What happened | Cause, and why the tests missed it |
| --- | --- |
| The manual's `blindcast import catalog.csv` failed with "cannot write catalog.csv.progress" | `write_file` opened the parent of a bare name, which is the empty path. The tests passed absolute paths |
| A film of 350 JPY, imported again with `400` and an empty `currency`, cost 400.00 EUR | The row supplied the default of a new listing |
| Of two rows with copies of one file, the second silently replaced the first one's name and price | Rows were compared by path, but a title's ID follows from its content. Files of equal length are now hashed before the import |
| A row whose subtitles returned to an earlier file succeeded, and the later subtitles stayed | A plain upload only confirms a superseded revision. The import now replaces a revision that it saved itself, and prints a note for any other. Always passing `--revision-of` would package each film again, and could undo an owner's new cut |
| An unclosed quotation mark turned all later rows into one cell, and blank lines shifted the row numbers | The `csv` crate accepts the first and skips the second |
| The volunteer page said "It has delivered 0 minutes" after it had sent 122 MB | The usage added a field that only `get_statistics` fills. The only test expected 0 |

Currency symbols in prices, backslashes in paths and a table name above the header are refused with the text at fault. The manual now says so.

## Films from earlier releases

Each film was saved by the old release, and after the upgrade played, downloaded, uploaded again, and repaired after the loss of all tabs.
All were recognized without a new chunk, and their picture and sound downloaded unchanged. The two of 1440p from the command line and the one from Studio were not played.

| Saved by | Films | Repaired |
| --- | --- | --- |
| The command line of 0.3.0 | Copied H.264 and VP9; encoded long GOPs, 4:2:2, HDR and 1440p; all with 5.1 and two subtitle streams | 7 of 7 |
| Studio of 0.3.0 | Copied and encoded, with 5.1 copied or mixed down, and sources of 2560 pixels that it reduced to 1920 | 6 of 7. An encoded 1080p picture was not restored, which matches `repair-of-encoded-film-fails`; one of 1920x72 was |
| The command line of 0.1.0 | The files of the first row | 4 of 7. The others are re-encoded differently since 0.2.0, as its changelog says, and fail after 5 minutes. For the two that were tried, `--revision-of` saved them again, for one in its second run |

## What worked

- Studio kept each of the six channels and both subtitle streams of twelve files, with AAC, FLAC, Opus, Vorbis and PCM at 44.1 to 96 kHz, gaps, an offset
  and an edit list. It copied HDR10 in VP9 and 2160p in H.264 frame for frame, and tone-mapped 8-bit PQ. This Chromium decodes no HEVC, and Studio said so.
- An import of 200 short films was killed during its check and in row 54, and resumed. A row took about 2.5 s. The check took 55 s, prints nothing,
  and is repeated by each run, because it probes one file after another.
- Filters answered in under 10 ms with 100 titles. A finished rental and a half-watched screener appeared exactly in `audience`.

A review of the tests that these features had changed found one weaker assertion: a subtitle document was matched only at its end. It is compared whole again.
