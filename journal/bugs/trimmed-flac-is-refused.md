# A FLAC dub that ffmpeg has trimmed is refused as truncated

**Found by** an independent model-run test of the fix.

**Symptom.** `--audio` refuses the result of `ffmpeg -i long.flac -t 6 -c copy`, although it covers the whole film.

**Cause.** Its header keeps the source's sample count, and the [check for truncation](truncated-dub-is-saved.md) ignores the film's duration.

**Still open.** Dubs are scanned before the film, so the check lacks that duration. The error now names the remedy, `ffmpeg -c:a flac`.

**Test.** `refuses_a_dub_that_is_shorter_than_its_header_declares` checks the message.
