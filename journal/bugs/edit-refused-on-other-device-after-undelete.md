# Another device could not edit a restored title

**Found by** an independent model-run test of the clients.

**Symptom.** After `undelete --root`, a device that had missed the last deleted revision refused `edit --name`, and
blamed a recut or key rotation.

**Cause.** A device accepted the restored, earlier epoch only if the restoration's parent was the last root that it had
seen.

**Fix.** For such a title, routers also send the signed headers of its retained deletions, and the device follows their
parents back to the root that it knows. It does not take the routers' word, because dishonest ones could then put an
edit under keys whose retirement it has seen.

**Remaining.** If a missed revision's header is gone, after its 30 days or its own undeletion, the device cannot
distinguish a restoration from a rollback. The refusal then names that cause.

**Cost.** One more field in the upload context of wire version 3, which is empty for other titles.

**Tests.** Simulated: `device_that_missed_the_last_deleted_revision_keeps_the_restored_keys`.
