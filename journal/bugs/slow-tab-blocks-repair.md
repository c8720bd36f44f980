# slow-tab-blocks-repair

**Found by** an independent model-run test of storage.

**Symptom.** Two tabs with a 1 Mbit/s download limit held the only repair copy of 11 of 33 packs, which were lost beside four idle tabs.

**Cause.** Placement knew only uplinks, and a pack's one copy in progress was kept for up to 8 minutes whatever its risk.

**Fix.** A tab reports its download limit, and its rate while saturated. A tab that needs over 10 s for its copies is chosen last, and
only after 8 rejections while any gateway advertises a fast tab in a new failure domain. An urgent copy on such a tab is aborted.

**Rejected.** One flag per gateway for "has a fast tab" cannot say whether that tab already holds the pack, so it could move a copy only
once, and missed a fast tab that arrived 10 s later. Moving every urgent copy on a saturated tab would restart it every 10 s for ever,
because a slow source makes each destination appear saturated; only a volunteer's limit moves a copy that was urgent from its start.

**Remaining.** A tab that hides its slowness, or whose downlink is slower than its uplink without a limit, keeps a copy until its lease
ends. Reconstruction still ranks its helpers by uplink alone.

**Cost.** Two fields in a tab's status and one in a gateway's load. A moved copy loses its progress.

**Tests** (simulated). `durability/volunteers.rs`: `repair_passes_over_tabs_with_a_download_limit` and
`copy_of_a_last_replica_leaves_a_slow_tab_for_a_fast_one`.
