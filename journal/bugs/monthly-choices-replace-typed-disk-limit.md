# Two monthly choices replaced a typed disk limit

**Found by** an independent model-run test of [a fix](monthly-choice-replaces-disk-limit.md).

**Symptom.** A typed limit of 0.5 GB became 5 GB after "Up to 60 GB" and then "Unmetered".

**Cause.** The page inferred from the values whether the limit was typed, and after the first choice they equaled that choice's.

**Fix.** The settings record that it was typed.

**Cost.** One optional field.

**Test.** `web/tests/volunteer-states.test.js`.
