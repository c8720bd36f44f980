# The erase dialog promised a replacement without a router

Found by an independent model-run test of the volunteer page.

**Symptom.** With the routers down, the dialog said "Other volunteers will replace the copies" of a last copy.

**Cause.** `last_replica_count` started at 0 and kept its last value, and the page read 0 as safe.

**Fix.** `Tab::get_last_replica_count` returns the count only with a gateway and for 3 s after its answer. The age limit
also covers a connection that is silent but not yet closed. Without a count the dialog says that it cannot tell, and an
earlier request to keep volunteering stays.

**Cost.** The dialog warns for about a second after a reload.

**Test.** `web/tests/volunteer-consent.test.js`: "the erase dialog promises a replacement only on a router's recent
answer".
