# An upload that was killed after its commit blocked repair for an hour

**Found by** a model-run audit of this journal, and confirmed in simulation.

**Symptom.** Such an upload filled three tabs. A minute later, the holders of another title closed 25 s apart, and all 22 packs were lost.

**Cause.** Eviction spared every saved pack of a lease, so that "Saved" is true, and a lease lasts an hour.

**Fix.** It spares them only while the title's booking lasts, which is a minute after the latest reservation or renewal. An uploader
now renews every 14 s. One that had no response for half a minute during its last receipts collects them again, because routers may
have evicted a replica meanwhile.

**Rejected.** The gateway's refusal for 5 s after a receipt does not replace the lease, because a long film's last round takes longer.

**Cost.** One log entry per 14 s for an upload that reserves nothing. The third replicas of a killed upload stay for up to a minute.

**Tests** (simulated). In `durability/eviction.rs`: `saved_title_takes_third_replicas_of_an_upload_that_was_killed_after_its_commit`,
and `upload_that_was_paused_during_its_last_receipts_reports_no_evicted_replica`, which fails without the uploader's part.
