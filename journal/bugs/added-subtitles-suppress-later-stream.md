# A subtitle file suppressed the streams of all later exports

**Found by** an independent model-run test of recent changes.

**Symptom.** A film without subtitles was uploaded with `--subtitle fr=DRAFT`. The final French stream of every later
export was left out (2 of 2). This was a regression of [matching by
language](subtitle-language-code-splits-track.md).

**Cause.** Every file of an upload counted as the override of a stream whose cues no revision shows, even if the video
file had none.

**Fix.** The origin records the video file's subtitle streams. An option overrides later streams only if its own or an
earlier video file had one.

**Cost.** One more field in the origin of metadata version 2, which is unreleased.

**Test.** `subtitle_option_overrides_later_streams_only_if_it_replaced_one`.
