# starvation-is-the-only-fallback

**Found by** the fault sweep (seeds 25001437 and 25001693 of 0.2.0), and traced by an independent model-run test of seeks.

**Symptom.** Simulated seeks of 2,051 and 2,073 ms.

**Cause.** A seek acted on a refusal only after 500 ms without any slice, and every slice restarted that clock. In one seed a router had answered
`Missing` for a hot pack, and the holders stayed unused. In the other, the remaining router refused the capability as `Expired`.

**Fix.** A seek locates again at its first `Expired`, once, and adds a hot pack's holders at a router's first `Missing`. Playback does neither:
[an earlier attempt](../fetch-planner.md) that included it raised the stalls of seed 932957, which passes now. Cold packs have had
[their fallback](slow-holders-hide-archive.md) since before this fix.

**Tests.** Both seeds had stopped failing through unrelated changes, so `saved_sweep_scenarios_break_no_promise` only keeps their scenarios. The causes
are tested in `viewing/late_seeks.rs`: `seek_locates_again_at_the_first_refusal_of_its_capability` and
`hot_seek_reads_the_holders_as_soon_as_a_router_finds_none`. Seed 24003052 has another cause, the holder's uplink estimate, and is still an expected failure.

**Cost.** At most one more locate request per fetch of a seek. A hot seek that is only slow still leaves the holders alone, because all of its
readers would turn to them together.
