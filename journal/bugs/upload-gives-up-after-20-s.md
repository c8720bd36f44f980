# An upload gave up after 20 s

**Found by** an independent model-run check of recorded histories.

**Symptom.** An upload that started during an outage of 25 s failed.

**Cause.** Its first lookup was a single request with the 20 s of other commands.

**Fix.** The lookup has the uploader's timeouts: 30 s until a router answers, and then 180 s.

**Cost.** None.

**Test.** `upload_waits_longer_for_its_first_answer_than_other_commands`.
