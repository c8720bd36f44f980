# Revocations on an archive with an unverified position are not enforced

**Found by** an independent model-run audit of the journal. **Still open.**

**Symptom.** If only an archive has a revocation, and its position is from 0.2.0 or under an unknown `cluster_secret`,
routers raise an alert and serve the link.

**Cause.** Whoever has the archive token can invent such a position, and would [stop delivery](archive-token-stops-delivery.md).

**Attempt.** [Tabs as witnesses](../tabs-as-witnesses.md). Their checkpoint is signed under the same unknown secret, and
anybody can open a tab. Tabs of 0.2.0 kept none. A router that knows neither the secret nor its public key sees the same
bytes from an honest node and from a forger, so it must either ignore both or let both stop it.

**Test.** `checkpoint_under_an_unknown_secret_stops_a_revoked_link` is an expected failure.
