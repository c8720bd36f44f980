# `member add` left revoked links unlogged

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** After `--revoke-since` and `member add`, a plain removal ended a link that `grant` had logged (3 of
3).

**Cause:** The revocation deleted the rows of links and delegations.

**Fix:** It moves them to `RevokedCredentials`, and `member add` moves them back with their times.

**Cost:** A second removal after a theft needs `--revoke-since` again.

**Test:** `enrollment_registers_revoked_credentials_again_with_their_times`.
