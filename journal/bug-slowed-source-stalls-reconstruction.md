# One slowed holder stalled a reconstruction

**Found by** an independent model-run test of the core.

**Symptom.** One of three holders fell to 1 Mbit/s after its measurement. A lost pack took 36 to 53 s, against 11 s if that holder closed.

**Cause.** A decoder reads a row from one source, chosen by its recorded uplink, and added the others only after a failure.

**Fix.** Whenever its order is repeated, a decoder reads from all holders each row that has taken four times the mean of its finished rows.

**Cost.** Up to two more handshakes for such a row.

**Test** (simulated). `slow_tabs::source_with_an_overstated_uplink_does_not_delay_a_reconstruction`: 45 s before, 19 s now.
