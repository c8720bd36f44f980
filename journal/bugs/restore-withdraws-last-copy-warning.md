# A restore withdrew the warning about a last copy

Found by an independent model-run test. After a `--backup-only` restore, the only holder of a later film lost its
warning, and was told that others would replace its copies. The dashboard did not mention those packs.

**Cause.** A gateway counted last replicas only among the catalog's saved packs. It kept the unknown ones in a list that
nothing reported.

**Fix.** `LastReplicaCount` also has the number of the tab's packs that the catalog lacks, and the page warns that it
may have their only copy. They are not added to the last replicas, because no router knows their other holders. Each
router's statistics have the sum, about which the dashboard warns until `catalog collect-unknown`.

**Cost.** One more field in a message of the tabs' protocol.

**Test.** `volunteer-states.test.js`, "a page outlasts a restore".
