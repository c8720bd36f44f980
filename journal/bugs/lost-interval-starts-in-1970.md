# A lost interval started in 1970

**Found by** a model-run review of the storefront's code.

**Symptom.** After a return to 0.2.0 and a second upgrade of a storefront without rentals, the log and `rentals` said that the changes since
1970 were lost.

**Cause.** The start is the time of the newest rental that both databases have, or 0. Without one, nothing shows the backup's age.

**Fix.** The texts say "an unknown time". `start_at` stays 0 in JSON, because any later bound could omit a lost payment.

**Cost.** None.

**Test.** `lost_interval_of_a_second_upgrade_without_rentals_has_an_unknown_start`, which fails without the fix.
