# The loser of a race sent its packs again

**Found by** the model-run fault sweep. In seed 31000317 the last of three racing uploads had not ended with the run, and its chunks
counted as orphans.

**Cause.** It had not stalled. After each refused commit it released its lease, so the tabs discarded its packs. The next attempt built
the same packs, with the same IDs, and sent them again. On that seed's lossy paths with round trips of over 200 ms an attempt took 20 s,
and the third had just reached its receipts. So n racing devices sent up to n times their bytes.

**Fix.** The lease outlasts a lost race, and the commit releases the packs that the revision does not use. If a request is refused
while those packs may take the quota or the space, the upload releases them and tries again.

**Cost.** The packs that the next attempt does not need stay until its commit.

**Tests.** `loser_of_a_race_does_not_send_its_packs_again`, and for the release
`packs_of_a_lost_race_do_not_keep_the_next_attempt_out_of_the_quota`.
