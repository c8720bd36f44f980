# A restored start with the clock ahead voided tickets

**Found by** an independent model-run test.

**Symptom.** The ticket did not open its premiere, and was not refunded.

**Cause.** The apparent downtime covered its period, so it became owed time, which no showing admits. That verdict was stored for good.

**Fix.** A rental stores the expiry that fell into the loss, and is owed time only once the present clock has passed that.

**Cost.** One more field in the heartbeat files.

**Test.** `ticket_opens_its_showing_after_a_restored_start_with_the_clock_ahead`.
