# A removed track kept an unrelated stream out

**Found by** an independent model-run test of the media changes.

**Symptom.** A recut without the commentary was uploaded with `--remove-track audio:2`. The next export's new stream "Audio description" was
left out, with the note that it had been removed. A test showed the same for subtitles. It was a regression of
[the fix that keeps such removals](removed-track-returns.md).

**Cause.** A stream that no title identifies is matched by order, also with a removed track.

**Fix.** If the removing export lacked the stream, a stream with another title and other content is a new one.

**Cost.** Such a stream returns if it has both a new title and new content. After `edit --remove-track`, or without titles, order still
decides, and the note says so: a removed stream that is published again is worse than a new one that needs `--audio`.

**Test.** `removal_with_an_export_that_lacks_the_tracks_admits_streams_with_other_titles`.
