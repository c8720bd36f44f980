# A failed start of the writer was permanent

Found by an independent model-run test of the volunteer page.

**Symptom.** After one failed request for the module, the page said "Volunteering" and failed every write.

**Cause.** The writer kept its rejected promise, and nothing awaited it at the start.

**Fix.** The session starts the tab only after both workers have loaded the module.

**Cost.** The tab connects after the slower of the two loads.

**Test.** `web/tests/volunteer-recovery.test.js`: "the page retries if only its writer fails to load the module".
