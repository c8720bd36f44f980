# A rename dropped the drafted prices of all chapters

**Found by** an independent model-run test, in Chromium.

**Symptom.** Draft a chapter's price of 2.50, rename any chapter, and publish: "Published", at the old 1.50.

**Cause.** A draft identified its cut by the chapters' titles, and hid the prices of another cut without a word.

**Fix.** Each price names its cut twice: by titles and times, which a new export of the same cut keeps, and by the video file and
times, which a rename keeps. A price that matches neither is listed with **Use my value**, as is a co-producer's after a rename,
because a co-producer knows only titles. A price for a chapter or track that is gone is listed too.

**Cost.** The draft record has a new optional field. Earlier drafts have only the first ID, so a rename lists their prices.

**Test.** "a chapter's drafted price survives a rename, and is listed after a recut" in `web/tests/studio-drafts.test.js`.
