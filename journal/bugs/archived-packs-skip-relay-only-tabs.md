# Repair skipped relay-only tabs

Found by an independent model-run test of storage. Archived packs fell to no replica beside three idle relay-only tabs.
A later test found that any pack stayed at two replicas if the relay-only tabs were in a holder's network.

Causes: archived packs never used the relay-only filter. The filter for a shared network passed on the holders' own free
space, so the next filter was never tried.

Fix: archived packs use relay-only tabs while three replicas of everything fit. After `NoSpace` under a filter for
shared networks, that filter and the next take turns by the second.

Cost: up to two relayed copies per gateway at a time.

Tests: both of `relay_only.rs`.
