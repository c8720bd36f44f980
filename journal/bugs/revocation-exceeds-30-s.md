# Capabilities outlived their 30 s

**Found by** an independent model-run audit of the journal.

**Symptom.** A suspension of the router's machine prolonged its capabilities by its duration. A tab whose first reading of
a router's clock was delayed honored them for that much longer.

**Cause.** The monotonic clock omits suspensions, and a tab dated a reading by its arrival.

**Fix.** The router adds the difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` to its capability clock. A peer dates a
session's first reading by its own hello, which replaces a guess from earlier sessions. Jumps of the wall clock, or of other
routers' clocks, were rejected as evidence: a clock step or a healed split would end the reads in progress.

**Cost.** A peer ends capabilities early by the round trip of its handshake.

**Limit.** A hypervisor that freezes every clock of the guest still prolongs them. No real suspension was tested.

**Second cause.** A router took a reading that the network had delayed for a frozen sender, and set that clock back. Its sessions could keep the error for 60 s.
This probably explains a read that edges served for 32.8 s, after a partition of 3 s. Never setting a clock back would refuse a frozen router's capabilities for ever.

**Second fix.** Each message already has the sender's reading of the receiver's clock. That echo lags by at least the message's delay, so a clock is set back only by what the echo cannot explain.
A frozen router's capabilities are refused for one more exchange, of about a second. The read of 32.8 s was not repeated on real processes.

**Tests.** `suspension_of_the_machine_counts_toward_a_capability_s_lifetime`, `delayed_reports_do_not_set_a_clock_back` and `reading_that_the_network_has_delayed_does_not_set_a_clock_back`.
