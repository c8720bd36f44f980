# A second refund of the same amount was dropped

**Found by** an independent model-run test.

**Symptom.** After two refunds of 2.00 for 4.00, the statement had 2.00 and the rental played.

**Cause.** Another provider's events were told apart only by their amounts.

**Fix.** They are told apart by `webhook-id`.

**Cost.** An adapter must keep that ID in a repetition, as Standard Webhooks requires.

**Test.** `equal_refunds_count_once_for_each_event_id_at_the_time_of_its_first_delivery`.
