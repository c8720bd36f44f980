# `revoke --ticket` accepted an incomplete ID

**Found by** an independent model-run test of the command line.

**Symptom.** With one digit missing, the command said "Revoked", and the link kept working.

**Cause.** Any number of hexadecimal digits parsed, and routers record the revocation of any ID.

**Fix.** `--ticket` requires all 16 digits. A whole ID of another title has [its own fix](revoke-accepts-other-titles-ticket.md).

**Cost.** None.

**Test.** `incomplete_ticket_id_is_refused`.
