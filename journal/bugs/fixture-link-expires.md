# `fixture-link-expires`

- **Found** when four compatibility tests of fixture v2 began to fail on 2027-01-10 at 20:47 UTC, with no change of the code.
- **Cause:** the tests ran the fixtures under the real clock. The link of v2's revoked delegate was a rental of 48 hours, and routers then refuse it as expired, not as revoked. The deleted titles of v2 and v3,
  which a test restores, would have expired 30 days after their deletion.
- **Fix:** the programs of those two fixtures run under libfaketime, at a time soon after their recording. Accepting "expired" as well would have ended the only check that a delegate's revocation survives an upgrade from 0.2.0.
- **Test:** the unchanged assertions of `compatibility`.
