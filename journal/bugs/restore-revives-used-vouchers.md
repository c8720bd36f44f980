# A restore made redeemed vouchers valid again

**Found by** an independent model-run audit of the journal and the manual.

**Symptom.** Anyone could redeem such a code once more.

**Cause.** Only the database recorded a redemption.

**Fix.** Each redemption leaves a marker at the routers that names its viewer. After a restore only that viewer can redeem the code again, which recovers the rental. Rebuilding the rental from the marker was rejected: if the restore has also lost a showing, its tickets would return as rentals that play at once and block the premiere.

**Cost.** One Raft command for each redemption, for which the claim waits up to 2 s, and 16 bytes in each later check of the title. The marker counts as a withdrawal at the routers. After a restore, vouchers get 503 until the leader has answered. 3,000 redemptions by 48 clients all succeeded in 9.5 s, with a p99 of 0.25 s on SQLite and 1.8 s on PostgreSQL. Before, they took about 5 s, with 0.15 and 0.13. That is one run each on a loaded machine, and a debug build against a release build.

**Test.** `voucher_whose_rental_a_restore_has_lost_works_only_for_its_viewer`, `pass_voucher_whose_rentals_a_restore_has_lost_works_only_for_its_viewer`, and its script.
