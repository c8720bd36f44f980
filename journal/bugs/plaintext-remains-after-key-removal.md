# A downloaded master outlived the key

Found by an independent model-run test of Studio.

**Symptom.** After the key was removed and the browser restarted, the whole master was readable in OPFS.

**Cause.** The file was removed only after the next sign-in.

**Fix.** Downloads are removed at page start, before the sign-in. Without a stored key all temporary files are removed,
which also completes a removal that a crash interrupted. Thumbnails and the steps of unfinished uploads go with the key.

**Cost.** An unfinished upload is packaged again after the key is restored, and films lose their thumbnails in that
browser.

**Test.** `web/tests/studio-concurrency.test.js`: "removing the key removes the unencrypted files".
