# The volunteer page made false statements and misread a limit

Found by an independent model-run test of the volunteer page.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The footer promised three copies of every pack, beside the warning of an only copy | Static text | It promises no count, and refers to the warning |
| A daily limit of "0,5" became 5 GB or none | A browser's number field drops a comma in most locales. Studio's price "4,50" became 450 in the same way | Text fields with one parser, which takes a comma or a point. It refuses "1,000", which has two readings |

**Tests.** `web/tests/volunteer-recovery.test.js` and `studio-drafts.test.js`: the tests of a decimal comma.
