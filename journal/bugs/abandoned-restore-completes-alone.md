# An abandoned restore ended alone, and served its old catalog

**Found by** a model's review of [an earlier fix](abandoned-restore-adopts-successor.md).

**Symptom.** A router with a pending restore that met no router or archive of the later cluster served revoked links.

**Cause.** Nothing on its disk tells an abandoned restore from a slow one. A limit on its age would depend on clocks, and a
limit to one boot would stop every restore in a container.

**Fix.** [Tabs present the later history](../tabs-as-witnesses.md), and the router then ends all sessions.

**Cost.** After a mistaken restore that tabs have met, the original routers need `routers confirm`.

**Limit.** The restore still ends, and takes owners' commands until the first such tab connects.

**Test.** `abandoned_restore_that_ends_alone_serves_no_viewer_until_it_is_confirmed`.
