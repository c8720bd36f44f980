# "Saved" on receipts that aged while the commit waited

**Found by** an independent model-run test of open leads.

**Symptom.** The routers had no leader for 40 s when the last pack was confirmed, and the three holders closed
meanwhile. `upload` exited with 0 for a title that had no replica.

**Cause.** Receipts were collected once, before the commit. The waits for a leader and for an archive followed them, and
could last 180 s each.

**Fix.** If more than 1 s has passed since the round began, tabs sign again after the commit and the archive, and a lost
pack is healed from the source. If that round is itself long, a round without receipts checks that each pack still has a
holder. The release of the lease is awaited for 1 s, and the registration of the printed link for 5 s. The history
checker judges each success: three acknowledged tabs per pack, none of them made to delete it below three replicas, a
replica left, and one archive with all packs.

**Rejected.** Repeating rounds until one is fast was not built: under churn a long film is never on three tabs at one
instant, so that loop need not end.

**Cost.** Most uploads of more than a few packs collect one more round of receipts, and every upload sends a `Release`.
Without a leader at the end, the lease stays for its hour.

**Test.** `receipts::packs_that_are_lost_while_the_commit_waits_for_a_leader_are_sent_again` in the simulator, and
`judges_a_saved_upload_by_its_receipts_deletions_and_readability` for the checker.
