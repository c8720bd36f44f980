# A FLAC dub that ffmpeg had trimmed was refused as truncated

**Found by** an independent model-run test of the fix.

**Symptom.** `--audio` and Studio refused the result of `ffmpeg -i long.flac -t 6 -c copy`, although it covered the whole film.

**Cause.** Its header keeps the source's sample count, and the [check for truncation](truncated-dub-is-saved.md) ignored the film's duration.

**Fix.** A dub is compared with its header only if it ends over a second before the film. Dubs are therefore scanned after the film's packets, and still before any decoding.

**Cost.** A bad dub is reported after the scan of the film instead of before it.

**Test.** `refuses_a_dub_that_is_shorter_than_its_header_declares`, and the last test of `web/tests/studio-inventory.test.js`.
