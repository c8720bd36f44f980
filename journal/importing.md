# Importing a catalog, which is not released

Moving in needs both an `import` command and a Studio that keeps embedded text subtitles and 5.1 sound. Only the command was built, so it was reverted.
Commit 3f39735b has it, with its manual page, two unit tests and a browser test, which passed. Cherry-pick it once Studio has its half.

| Question | Choice in that commit |
| --- | --- |
| Spreadsheets' formats | A byte order mark, then UTF-8, then Windows-1252. The first separator of the header. A decimal comma, but no `1,000` |
| Bad rows | The listing's own rules run on a placeholder film before any upload. A video is not probed, so an unusable one fails only its row |
| Resuming | A file beside the CSV has a hash of each finished step's inputs. Repeating the uploads would be correct, but would read every film again |

## What Studio lacks

This is from reading, not from an attempt.

- Its demuxer reads no subtitle streams. The cues of Matroska and MP4 would need a reader in `crates/io/wasm/src/studio/container.rs`, and track names that
  match the command line's, because a repair and `--revision-of` compare them.
- It copies AAC in 5.1, but browsers' Opus encoders take two channels. Other 5.1 sound would need four encoders, whose packets are joined as one multistream packet.
- Both change what a file yields, so they belong to a packaging version that no release has.

Co-producers' rights to another member's film were not started either.
