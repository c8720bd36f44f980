# reconnected-tab-never-registers

**Found by** an independent model-run test of the core.

**Symptom.** A tab or archive whose `--router` URL was an alias reconnected after an address change, never registered again, and reported
itself healthy.

**Cause.** The alias let one step replace the dead session with a new one to the same router. The endpoint compared router IDs only, so it
reported no change, and the router ignores an unregistered session.

**Fix.** The endpoint compares connections. A new session with the same gateway is reported as a loss and a return, so a tab registers and
an owner's client resends.

**Cost.** None. While the only router is degraded, a tab with an alias may still replace its own session about once a second; that was seen
once and not traced.

**Tests.** `transfer/tests/reconnection.rs`. A simulated tab passed without the fix, because the simulator delivers the old connection's
close, which a changed address does not.
