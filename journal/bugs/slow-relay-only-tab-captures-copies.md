# A slow relay-only tab kept copies of last replicas from faster direct tabs

A regression of [the fix for limited tabs](limited-tab-blocks-evictions-for-last-replicas.md).

**Found by** an independent model-run test of recent changes.

**Symptom.** Eight empty direct tabs had a download limit of 2 Mbit/s, and a relay-only tab an undeclared downlink of 500 kbit/s.
A minute after two holders closed, 16 of 18 packs were copied, in 2 of 2 runs. Without that tab, all were copied in 38 s.
Permanent loss was not shown.

**Cause.** A relay-only tab counted as fast until a copy showed otherwise, and again 60 s later or after its next registration.

- `end_slow_orders` moved its slow copies only to a fast tab, and the limited tabs did not qualify.
- Whenever it counted as fast, the limited tabs' slow copies were all ended in its favor, and started again 10 s later.
- A short pack waited 10 s for its slots.

**Fix.** A slow copy leaves a relay-only tab if a limited tab would finish it first. It leaves a limited tab only for a relay-only tab that
a finished copy has shown to be fast, or if its remaining time is four times what a futile move would cost. A pack that a limited tab
can receive in 10 s tries both kinds of tab after 2 s.

Seconds until each pack of a 100 MB title had a second replica, beside eight tabs with a limit of 1 Mbit/s. Each range covers four simulated
seeds with one router and four with three:

| Downlink of the relay-only tab | Before | Only the first rule | The fix |
| --- | --- | --- | --- |
| No such tab | 125 to 189 | 125 to 189 | 125 to 189 |
| 120 kbit/s | 163 to 183 | 163 to 183 | 129 to 155 |
| 250 kbit/s | 219 to 241 | 135 to 250 | 137 to 141 |
| 500 kbit/s | 150 to 302 | 138 to 223 | 131 to 157 |
| 1.6 Mbit/s | 158 to 202 | 158 to 202 | 132 to 141 |
| 80 Mbit/s | 28 to 31 | 28 to 31 | 28 to 31 |

**Wrong attempts** (simulated). The first rule alone cut a shorter repair from 117 to 57 s with one router, but only from 89 to over 75 s
with three, where the tab lost its orders before they were measured. Counting a tab as fast until its first copy failed too, because a
tab with a saturated downlink registers again.

**Cost.** Two more lists in a gateway's load. A fast relay-only tab that joins during a repair takes fewer running copies from limited tabs.

**Limit.** A long pack still waits up to 10 s for the slots of an unmeasured relay-only tab, and the measurement of a copy takes 12 to 25 s.
Repair beside such a tab took up to about 20 s longer than without it.

**Tests** (simulated). In `durability/slow_destinations.rs`: `slow_relay_only_tab_does_not_take_last_replicas_from_tabs_with_a_download_limit`
and `short_pack_does_not_wait_for_the_slots_of_a_slow_relay_only_tab`.
