# A download gave up at the start of an outage

**Found by** an independent model-run test of the command line.

**Symptom.** With the routers down for 20 s at its start, `download` failed after 10 s.

**Cause.** Only reads were retried, not the opening of the title.

**Fix.** The opening is retried in the same loop while no router answers. A refusal still ends it at once.

**Cost.** A mistyped router address fails after 10 minutes; the cause is printed after 10 s.

**Test.** `waits_for_an_outage_at_its_start`.
