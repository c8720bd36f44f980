# Two dishonest holders can have the honest replica evicted (open)

**Found by** an independent model-run audit, from reading.

**How it showed:** On full tabs without an archive, the second of three replicas gives way if the third's tab or network has the endangered pack. Two dishonest holders thus expose a pack in two orders of three, instead of one.

**Cause:** [That rule](../replica-eviction-order.md) keeps packs from staying on one tab beside packs with three.

**Why it stays:** [No rule has both properties](../space-model.md#two-dishonest-holders), and one closed tab is likelier than two dishonest ones. Routers with TLS now require an archive by default, beside which the rule does not apply.

**Expected failure:** `honest_tab_gives_up_at_most_a_third_of_the_packs_that_it_shares_with_two_others` (simulated).
