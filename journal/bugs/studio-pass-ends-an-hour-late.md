# A pass from Studio could end an hour late

**Found by** an independent model-run review of the code.

**Symptom.** In Santiago, a pass whose last day starts at 01:00, because the clocks change, ended at 01:00 on the next day.

**Cause.** The end was the start of the last day plus one day in local time, which keeps the hour.

**Fix.** The end is the start of the next date.

**Cost.** None.

**Test.** "a pass follows its consents, and ends at midnight after a day that had none" in `web/tests/studio-states.test.js`.
