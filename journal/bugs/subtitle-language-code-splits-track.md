# Another code for a language made a second subtitle track

**Found by** an independent model-run test of the clients.

**Symptom.** Subtitles that an edit had removed or corrected as `fra` returned with an MKV export, which tags them `fre`
(2 of 2). `--subtitle fr=FILE` left the faulty `fra` stream beside the correction.

**Cause.** A track name has the code as its source spells it, and tracks were matched by name.

**Fix.** Streams are matched by language. In `upload`, `edit` and Studio, a file replaces the first track of its
language if no track has its exact name. A titled or forced track is not replaced in that way, because the file may have
another purpose.

**Cost.** A second track in one language needs a tag such as `fr-CA`, and not merely another code. A file can be saved
under another name than its option has, which a note says.

**Test.** `subtitles_keep_their_track_under_every_code_of_their_language`, and `subtitle_names::tests`.
