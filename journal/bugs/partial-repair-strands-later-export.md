# A partial repair stranded a later export's inherited track

**Found by** an independent model-run test of the clients.

**Symptom.** After a total loss and one repair without the dub's file, no command restored that dub in a later export
that had inherited it (2 of 2).

**Cause.** The repair moved the chunks to new packs only in the revisions from its own video file.

**Fix.** It moves them in every revision of the epoch. The other files' revisions come first, so a run that is interrupted
between two relocations still finds a loss when it is repeated.

**Cost.** One catalog command for each further revision that has a moved chunk.

**Test.** `repair_moves_a_track_also_in_the_exports_that_inherit_it`.
