# A paused backup kept a router's thread and old catalog pages for ever

**Found by** an independent model-run review of the code.

**Symptom.** By reading: the response had no write timeout. Likewise an archive waited without a limit for a paused
router's answer to its files.

**Cause.** The thread that encodes a snapshot blocked on its channel.

**Fix.** It gives up after 120 s without progress, and the response is aborted. The archive gives up after 60 s in which
the router answers no probe.

**Cost.** None.

**Test.** `copy_to_a_paused_receiver_ends_and_aborts_the_response`. The archive's side has no test.
