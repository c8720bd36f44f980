# A browser that was full before its first pack reported its whole disk limit

**Found by** an independent model-run test of storage.

**How it showed:** Three Chromium volunteers with a quota of 500 kB stored nothing of an upload, while `status` showed
15 GB of free space and no page showed its notice. With 12 MB, the reports were right. The quota was set through
DevTools; a full disk was not tried.

**Cause:** A tab writes its cluster file with its first pack. It reported every failure of that write as
`WriteError::Io`, also an exhausted quota, and only `WriteError::Full` lowers the capacity that a tab reports.

**Fix:** The cluster file's write keeps the kind of its error, as the writes of packs and the native store already did.
The same three volunteers then showed their notices, and `status` showed 17 MB.

**Cost:** None.

**Test:** `web/tests/volunteer-quota.test.js`.
