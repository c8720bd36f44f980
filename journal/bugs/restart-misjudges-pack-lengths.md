# A restarted router misjudged the space of a partly archived catalog

**Found by** the author of [an earlier fix](mean-pack-length-refuses-upload.md), as a lead, and confirmed in simulation.

**Symptom.** An archive had the long packs and accepted no more. After a restart, a router kept 199 MB of the quota for packs that need 120 MB.

**Cause.** A router starts without the packs' lengths, and counted each at their mean.

**Fix.** While archives have only some of the packs of unknown length, each tick reads up to 128 lengths from the catalog. Reading them all
at once would delay the start.

**Cost.** At most one catalog read per pack and start. The estimate remains until then: about 7,800 ticks per million packs.

**Test.** `router_restart_keeps_the_headroom_of_a_partly_archived_catalog`.
