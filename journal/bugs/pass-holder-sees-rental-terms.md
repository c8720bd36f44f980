# A pass holder was shown a rental's terms

Found by an independent model-run test. An hour before a pass ended, a film's page said "Yours for 2 days".

**Cause.** The sentence describes a purchase, and was shown whatever the viewer had.

**Fix.** It is hidden once the viewer has every film and chapter offer. Each row has its own end, and the dialog repeats the terms.

**Cost.** None. **Test.** The pass's test in `festival.test.js`.
