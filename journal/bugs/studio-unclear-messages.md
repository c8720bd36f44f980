# Studio showed programmers' messages, or none

**Found by** an independent model-run test, in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A hanging storefront froze a tab for 30 s without a sign | The old view was only made inert | A notice appears after 1 s |
| "pass --offer chapter:2=PRICE in USD" | The storefront advises the command line | Studio gives its own advice |
| "showing: the form shows…" | The notice was written before the fields had labels, and `labels` finds none outside the document | It is written afterwards, from the enclosing label |
| "The window of all must close after it opens" | Only the shared code checked the window | The form names its two fields |
| "Failed to deserialize JsValue" | A rental period overflowed 32 bits | The field has the storefront's limit |
| A renamed film kept its listing's name without a hint | The two names are separate | The field shows the other name |
| **Withdraw** of a pass asked nothing, and a screener's label could be only spaces | No check | A confirmation, and a pattern |

**Cost.** None.

**Test.** `web/tests/studio-states.test.js` and `web/tests/studio-concurrency.test.js`.
