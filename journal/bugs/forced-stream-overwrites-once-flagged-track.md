# A forced stream overwrote a track that one export had flagged by mistake

**Found by** an independent model-run test of the clients.

**Symptom.** One export flagged the complete stream as forced, and the next did not. A later export's new forced stream then replaced the
complete track (2 of 2).

**Cause.** The match by title took a track's flag from the last stream that had been renamed to it, however old. It also preceded equal cues.

**Fix.** The flag is that of the track's latest stream. A title never matches across the flag in the track's name if another stream of the
export has the track's cues.

**Cost.** None. If the wrong flag is the latest and the complete stream has also changed, the forced stream still takes the track.

**Test.** `forced_stream_does_not_replace_a_track_that_was_flagged_by_mistake`.
