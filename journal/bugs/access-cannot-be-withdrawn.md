# Neither an invitation nor a disconnected TV's links could be ended

**Found by** a model-run audit of the journal.

**Symptom.** By the code and the manual.

**Cause.** No command named an invitation, and a TV's link was its viewer's.

**Fix.** `member revoke-invitation` uses the catalog's list of revoked tokens. A TV's links name an ID of their own, which its disconnection revokes. Shorter links were rejected, because a TV would then stop while the storefront is down.

A removed member can still read earnings while no router answers. Refusing all reads then would hide due refunds from every owner.

**Cost.** One revocation for each paid film and disconnection, at most 20 for each rental, because routers keep them.

**Test.** `member_joins_by_invitation_and_protects_the_key_with_a_passphrase`, `disconnection_revokes_only_the_links_of_the_television`.
