# An outage of the routers of 13 s gave no time

**Found by** an independent model-run test.

**Symptom.** With one title, 9 of 9 such outages extended nothing.

**Cause.** A title was checked only every 6 s, and a success forgot the failures before it.

**Fix.** The periodic check runs every second, and the first answer after a silence of 10 s ends an outage.

**Cost.** A catalog of under 6 titles is checked more often.

**Test.** `extends_a_rental_by_a_short_silence_of_the_routers`.
