# A copy of an archive had the original retired

**Found by** a model-run review, and confirmed by a test on real processes.

**Symptom.** An archive stopped just as a copy of its directory took a new identity. Routers retired it once it counted as
offline.

**Cause.** The copy reported the shared key as a former key of its own, as an erased store does. Only a later position of the
original would have shown that the key is in use.

**Fix.** A node that detects a duplicate forgets the key before it gives up the identity, and sends no further poll with it.

**Cost.** None.

**Test.** `archive_identity::copy_does_not_retire_an_original_that_stops_while_the_copy_takes_a_new_identity`.
