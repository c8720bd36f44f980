# abandoned-upload-blocks-repair

**Found by** an independent model-run test of the core.

**Symptom.** A killed upload filled three tabs. The holders of a saved title then closed 25 s apart, and the title was lost.

**Cause.** Eviction sampled only saved packs, and spared every leased one, so unsaved packs kept three replicas for their lease's hour.

**Fix.** Any replica of an unsaved pack gives way to the first or second replica of a saved, unarchived one. The last needs a read
barrier that still finds the pack unsaved. Routers cannot tell a killed uploader from a slow one, so running uploads give way too. P1
holds: a gateway refuses to evict a replica for 5 s after its receipt, and an uploader collects receipts that are over 1 s old again
after its commit.

**Remaining.** An upload that is killed *after* its commit keeps the third replicas of its saved packs
[for a minute](committed-lease-blocks-repair.md), because its lease protects the last round of receipts.

**Cost.** During such a shortage an upload may have to send packs again, or fails for lack of space.

**Test** (simulated). `durability/eviction.rs`: `saved_title_takes_the_space_of_an_interrupted_upload`. Without the fix it loses all 22 packs.
