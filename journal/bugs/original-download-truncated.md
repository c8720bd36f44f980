# A second download truncated the first

Found by an independent model-run test of Studio.

**Symptom.** The browser saved 63 to 87 MB of a 400 MB master under "Downloaded and verified."

**Cause.** All downloads used one OPFS file. The browser copies it lazily, and the next task truncated it.

**Fix.** Each download has a file of its own, which is never written again. A page cannot learn when the browser's copy
ends, so it holds a Web Lock on the file until it closes, and a later page start removes the files without a lock.
`showSaveFilePicker` was not chosen, because Firefox and Safari lack it.

**Cost.** A page's downloads all use browser storage until it is reloaded.

**Test.** `web/tests/studio-concurrency.test.js`: "a download stays intact while the browser saves it and another
download runs".
