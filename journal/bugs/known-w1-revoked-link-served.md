# A router that was cut off served revoked links

**Found by** a model-run audit of the journal, and reproduced on real processes.

**Symptom.** It served them from its cache for the whole 70 s of the test, up to 41 s after the other routers had failed, and
for up to 25 s if a tab connected it to a current router.

**Cause.** It cannot tell its isolation from the failure of the others. That was taken for a proof that it must serve.

**Fix.** Without a majority and without any tab, it refuses viewers after 1.25 s, or 2.5 s with over 5,000 sessions. A tab that
has seen the withdrawal [presents it](../tabs-as-witnesses.md) at once.

**Cost.** The last router serves no cached scene while it has no tab, and no link while it knows that it lacks a withdrawal.

**Still open.** A router that is cut off together with tabs.

**Tests.** `router_that_reaches_neither_most_routers_nor_a_tab_serves_no_viewer` and
`relayed_denials_end_the_refusal_without_a_leader`. `router_that_is_cut_off_together_with_a_tab_refuses_a_revoked_link` is
an expected failure.
