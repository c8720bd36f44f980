# A removed audio track took the stream of a kept one

**Found by** an independent model-run test of the clients.

**Symptom.** A French draft was removed from a title with two French tracks. The next export omitted it too, and its
corrected dub was left out as removed (2 of 2). With untagged streams, the commentary replaced the mix.

**Cause.** Streams were paired in order with all tracks of their language, including the removed ones.

**Fix.** If the counts differ, a stream that equals a track takes its name. The rest are paired with removed tracks only
if they outnumber the remaining ones.

**Cost.** An export that changes a removed untitled stream and omits the kept one of that language replaces the kept
one.

**Test.** The rows `en !fr fr` and `!- - -` in `audio_names::tests::stream_replaces_the_track_of_its_language`.
