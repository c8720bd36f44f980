# `revoke --delegate` succeeded for a mistyped key

**Found by** a model-run review of [a related bug](revoke-accepts-other-titles-ticket.md).

**Symptom.** With a wrong digit in the key that `publish` had printed, the command would say "Revoked" and stop no link.

**Cause.** Routers record the revocation of any key, and the printed key had no checksum.

**Fix.** `publish` prints the key with the checksum that members' keys have, and `revoke` verifies it. A key without one stays valid,
because programs take it from `publish --json`.

**Cost.** None.

**Test.** `ends_access_by_expiry_revocation_and_takedown`, which fails without the fix.
