# Two dishonest holders can have the honest replica evicted (open)

**Found by** an independent model-run audit, from reading.

**How it showed:** On full tabs without an archive, the second of three replicas gives way if the third's tab or network has the endangered pack. Two dishonest holders thus expose a pack in two orders of three, instead of one.

**Cause:** [That rule](../replica-eviction-order.md) keeps packs from staying on one tab beside packs with three.

**Attempt:** The rule was removed. In simulation, 4 of 500 fresh seeds of the space profiles then left packs in one network beside packs in three, against none with it. Three full tabs also left a pack on one tab.
One household's outage is likelier than two dishonest holders of one pack, so the rule was restored. [No rule has both properties](../space-model.md#two-dishonest-holders).

**Expected failure:** `honest_tab_gives_up_at_most_a_third_of_the_packs_that_it_shares_with_two_others` (simulated): the two small tabs give up 23 and 28 of 51 packs. Its first version listed those packs
before the tabs had started, and so failed with 0 of 0.
