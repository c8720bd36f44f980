# A rental's link from 0.3.0 stops at another rental's revocation

**Found by** the project's own design of revocations.

**Symptom.** The routers call the link revoked. Players fetch a new one.

**Cause.** Its ticket names no rental, so any ID that the storefront revokes for the title stops it. The markers of [vouchers](restore-revives-used-vouchers.md) and of [ended receipts](restore-revives-ended-link.md) are such IDs, so their fixes have added two triggers. They stay, because those bugs gave rentals away.

**Fix.** Open. Untried: give markers a reserved prefix that the routers do not count as a revocation.

**Cost.** None.

**Test.** Its script, also with `--voucher`, which is expected to fail.
