# nginx kept sending requests to a silent instance

**Found by** an independent model-run test.

**Symptom.** Beside a paused instance, half of all requests hung, and beside a dead machine one for each kept connection.

**Cause.** The site noticed only refused connections, or 100 s of silence.

**Fix.** It waits 8 s, or longer only where Stripe or a publication does, then repeats the request elsewhere and avoids that instance for 30 s. It also repeats a 503, as from an instance without its database.

**Cost.** A request that needs over 8 s is repeated, and one request every 30 s still waits for a silent instance. A repeated audience report can count twice.

**Test.** `packaging/test-nginx`.
