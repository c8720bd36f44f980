# A restore never regained a deleted film's markers

**Found by** an independent model-run test.

**Symptom.** A co-producer's part of an ended month went to the owner.

**Cause.** The routers' refusal of a title has no revocations, and yet confirmed it.

**Fix.** They are fetched first.

**Cost.** One request for each refused title after a restore.

**Test.** `restored_storefront_recovers_the_revocations_of_a_deleted_title`.
