# The proxy logged the keys of a link whose `#` was escaped

**Found by** a model-run audit of the journal and the manual.

**Symptom.** Such a link is redirected and plays, so nobody noticed.

**Cause.** The packaged site logged every request.

**Fix.** It sends these requests, and escaped links to rentals, through a location without an access log or an error log.

**Cost.** An installed copy of the site must be replaced.

**Test.** `packaging/test-nginx`.
