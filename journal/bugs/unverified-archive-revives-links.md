# Revocations on an archive with an unverified position were not enforced

**Found by** an independent model-run audit of the journal.

**Symptom.** If only an archive had a revocation, and its position was from 0.2.0 or under an unknown `cluster_secret`,
routers raised an alert and served the link.

**Cause.** Whoever has the archive token can invent such a position, and would [stop delivery](archive-token-stops-delivery.md).
[Tabs as witnesses](../tabs-as-witnesses.md) did not help: their checkpoint is signed under the same unknown secret.

**Fix.** A node signs its polls, so the position of an [approved](../single-store.md#approval) archive counts without a router's signature.
The upgrade approves the enrolled ones, which covers positions from 0.2.0.

**Cost.** An approved node can stop delivery until `archives retire --force`.

**Limit.** A catalog that knows neither the secret nor an approval sees the same bytes from an honest node as from a forger. It alerts until the operator approves the node.

**Tests.** `unsigned_position_of_an_approved_archive_conflicts_until_its_retirement`. `position_under_an_unknown_cluster_secret_raises_an_alert_and_stops_deletion` shows the limit.
