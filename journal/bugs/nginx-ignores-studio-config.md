# The packaged `nginx.conf` ignored Studio's `config.json`

**Found by** an independent model-run test of upgrades and buckets.

**How it showed:** With the file beside the pages, as the manual said, `/config.json` was 404 (3 of 3).

**Cause:** `nginx.conf` read `/etc/blindcast/studio.json`, which no page of the manual named.

**Fix:** It falls back to the file beside the pages, and the manual names the one in `/etc`.

**Cost:** None.

**Test:** `packaging/test` covers the file in `/etc`; the fallback has no test in the project.
