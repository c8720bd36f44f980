# A restore put a withdrawn pass on sale

**Found by** an independent model-run test.

**Symptom.** The pass was sold, and blocked the deletion of its films.

**Cause.** Consent existed only in the database.

**Fix.** Each change of consent leaves a marker with its time.

**Cost.** The command waits for the routers, for at most 2 s.

**Test.** `withdrawal_of_a_pass_and_a_later_consent_survive_a_restore`.
