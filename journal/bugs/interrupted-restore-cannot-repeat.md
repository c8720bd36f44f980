# An interrupted restore needed further steps

**Found by** an independent model-run test, as a lead.

**Symptom.** After a kill while its database was created, `catalog restore` called the catalog damaged. After one
between an adoption and its marker, the router asked for `confirm-directory`.

**Cause.** The command did not move a damaged file aside as a router does, and the end of a restore assumed the marker.

**Fix.** The command moves it to `damaged-N`, and the end of a restore writes the marker.

**Cost.** None.

**Test.** `interrupted_restore_is_repeated_and_ends_as_an_original_directory`.
