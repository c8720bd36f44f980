# A former machine refunded the restored storefront's purchases

**Found by** an independent model-run test.

**Symptom.** Within 30 s of its boot, it had refunded three payments that the new machine served.

**Cause.** Any database with the storefront's key judged all of Stripe's sessions.

**Fix.** Only the database at the public URL acts, and a recreated order is never judged. See [one acting
database](../one-acting-database.md).

**Cost.** One request and one write for each instance every 3 s.

**Test.** `only_the_database_at_the_public_url_acts`.
