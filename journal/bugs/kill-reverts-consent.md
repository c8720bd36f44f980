# A killed browser reverted a start, a pause or an erasure

Found by an independent model-run test of the volunteer page.

**Symptom.** After "Stop and erase" and a SIGKILL 10 s later, the page volunteered again. After a start it showed the
consent form, with its packs offline.

**Cause.** The settings were only in local storage, which Chromium had not written after 20 s.

**Fix.** Each change goes to a strict IndexedDB transaction first, and then to local storage. At page start the later
copy wins, and local storage counts for nothing if neither the durable copy nor a store exists. A store without consent
gets an erase button. IndexedDB alone was not chosen, because it refuses writes at the quota, where a pause must still
work. An OPFS file would vanish with an evicted store.

**Cost.** One flushed write for each change. At the browser's quota a change is only as durable as local storage.

**Test.** `web/tests/volunteer-consent.test.js`: "a killed browser keeps a start, a pause and an erasure".
