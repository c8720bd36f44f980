# The outage of the upgrade was not compensated

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The routers were stopped for 40 s in the upgrade from 0.2.0. No rental was extended, and one that ended
meanwhile was due no refund.

**Cause.** The changelog's steps upgraded the storefront last. 0.2.0 records neither outages nor a heartbeat, so nothing
told the new storefront when the outage had begun.

**Fix.** The steps upgrade the storefront first. It cannot reach the old routers, records an outage from its first check,
and compensates it when the new routers answer. No program has changed.

**Cost.** The time between the storefront's restart and the routers' stop counts as lost, and the restart itself does not.
An operator who upgrades the storefront last still gets no compensation.

**Test.** On real processes of 0.2.0 and this release, the new order extended a rental by 45 s for an outage of 43 s, and
made the ended one due a refund. That run needs a build of 0.2.0 and is not in the suites.
`outage_of_the_routers_extends_or_refunds_a_rental_sold_during_it` covers an outage without an earlier heartbeat.
`upgrade_steps_compensate_the_outage_of_the_routers` starts this release on the fixture of 0.2.0, in the order that it reads
from `packaging/upgrade.sh`, and fails with that script's earlier order.
