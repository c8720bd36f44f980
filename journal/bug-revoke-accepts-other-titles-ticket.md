# `revoke --ticket` succeeds for another title's ticket (open)

**Found by** an independent model-run test of access control.

**Symptom.** An owner named a screener's ticket with the ID of another of its titles. The command said "Revoked", and the link
still downloaded 31 s later.

**Cause.** A revocation applies to one title, and the catalog records any ticket ID for it. `--link` checks the title, but an ID
does not name one.

**Not attempted.** The command could refuse an ID that another title of the owner lists.

**Test.** `tests/known-bugs/history/revoke-accepts-other-titles-ticket.py`.
