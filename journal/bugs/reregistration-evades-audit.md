# reregistration-evades-audit

**Found by** an independent model-run test of the guards.

**Symptom.** Three anonymous tabs that stored nothing registered again each second, stayed counted, and stopped all repair.

**Cause.** A registration replaced the auditor with its pending challenges and failures, and up to 32 new claims counted at once.

**Fix.** `TabRecord::unpassed_challenge_count` survives registration. A registration with packs, a resumption and a failure increment it, a
pass clears it, and 3 start probation. A trusted tab's unordered replicas (new claims, `Available`, formerly unknown serials) wait for their
own challenge, and so does a new replica whose tab paused before its challenge was judged. A claim that gets no answer is a fallback source
and is challenged again.

**Cost.** One 16 KiB read per registration and resumption, and one per unordered replica. Wire version 3.

**Tests.** `durability/audits.rs` (simulated): `claims_of_a_trusted_tab_do_not_count_before_their_challenges`,
`repeated_registrations_do_not_keep_a_tab_counted` and `repeated_pauses_do_not_keep_a_tab_counted`.

The added challenges reshuffled `copies_last_replicas_first_...`, in which one copy then expired: decoders took its only source's uplink for
a minute. A copy whose stripe has a pack to decode now keeps its lease.
