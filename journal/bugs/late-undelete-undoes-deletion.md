# The request of a failed `undelete` undid a later `delete`

**Found by** an independent model-run test.

**Symptom.** The title was live again after `delete` had succeeded.

**Cause.** The title was already deleted, so the later `delete` changed nothing.

**Fix.** An undeletion names the title's version, which a repeated deletion raises. See [late
requests](../late-requests.md).

**Cost.** A change of the owners' protocol.

**Test.** `repeated_deletion_voids_an_earlier_undeletion`.
