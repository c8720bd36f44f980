# A canceled premiere's tickets delayed other films' revocations

**Found by** an independent model-run test.

**Symptom.** With the archive offline, a refunded rental still played after 130 s.

**Cause.** The job worked through one snapshot of the queue, in the order of titles.

**Fix.** Titles take turns, and a run starts nothing after 5 s. That rental now stopped after 6 s.

**Cost.** The canceled showing's own revocations are a sixth slower, and still take one command each.

**Test.** `long_queue_of_one_title_delays_neither_another_title_nor_the_next_run`.
