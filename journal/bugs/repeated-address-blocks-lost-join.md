# Saving the same address keeps a lost join from being repeated

**Found by** an independent model-run test of a fix.

**Symptom.** After a restore, the receipt of a second device's purchase opened without that film.

**Cause.** Any higher `version` counts as a separation, and an unchanged address raises it too.

**Fix.** The row keeps the last version of its previous address, and only a later one than the link's counts. The version of the latest change would also have blocked an address that the backup lacks.

**Cost.** One column.

**Test.** `same_address_after_a_restore_keeps_no_link_from_joining_its_buyer_again`, and its script.
