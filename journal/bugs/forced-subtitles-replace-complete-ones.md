# An export with only forced subtitles replaced the complete ones

**Found by** a model-run review, as a lead that a test then confirmed.

**Symptom.** A title had complete and forced subtitles in one language. After an export with only the forced stream, it
had two forced tracks.

**Cause.** Streams were numbered within their language, so a sole forced stream took the name of the complete track.

**Fix.** From packaging version 3, a forced stream is named `subtitle:LANG:forced`, and labeled as forced unless it has
a title.

**Cost.** Earlier releases recorded no flag. Their forced track is recognized by its title, its cues, or its last
position among several streams. Otherwise the stream is added beside it, and the owner removes the old one.

**Test.** `forced_subtitles_do_not_replace_the_complete_ones`, and `subtitle_names::tests`.
