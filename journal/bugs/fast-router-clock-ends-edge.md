# One router's wrong clock ended an edge with a valid token

**Found by** an independent model-run test.

**Symptom.** The edge exited when one of three routers' clocks was 2 h ahead.

**Cause.** Each router judges the expiry by its own clock, and the first refusal was final.

**Fix.** An expiry ends the edge only if its own clock agrees. It asks a refusing router again every 10 s.

**Cost.** An edge whose clock is behind keeps running after the expiry. No router offers it, and it logs that.

**Test.** `expiry_ends_the_edge_only_if_its_own_clock_agrees`.
