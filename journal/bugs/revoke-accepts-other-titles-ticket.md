# `revoke --ticket` succeeded for another title's ticket

**Found by** an independent model-run test of access control.

**Symptom.** An owner named a screener's ticket with the ID of another of its titles. The command said "Revoked", and the link
still downloaded 31 s later.

**Cause.** A revocation applies to one title, and the catalog records any ticket ID for it. `--link` checks the title, but an ID
does not name one.

**Fix.** Unless the named title lists the ID as a screener, the command revokes it for all of the owner's titles. IDs are 64 random
bits in every release, so this stops one link. Titles that are taken down are omitted, because their owner cannot change them.

**Rejected by reasoning.** Refusing an ID that another title lists misses links without a label. Logging each ID with its title misses
the links of earlier releases.

**Cost.** One withdrawal and one denylist entry for each title of the owner, if the ID has no label.

**Test.** `revoked_ticket_id_stops_its_link_whichever_title_is_named`, which fails without the fix.
