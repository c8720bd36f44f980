# Studio dropped input without a word after another export

**Found by** an independent model-run test.

**Symptom.** A typed chapter name was gone, and a screener's form returned with the whole film in place of its chapter.

**Cause.** Such a control belongs to one export, because chapter numbers and track names can change. Input without a control was discarded.

**Fix.** The view names each value that it has not restored. A form that has lost a choice is not restored at all.

**Cost.** None.

**Test.** `web/tests/studio-forms.test.js`.
