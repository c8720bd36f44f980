# The dashboard and Studio showed stale or false states

Found by independent model-run tests of the pages.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The dashboard said "Healthy" with the storefront down | No router knew of the storefront | Each overview requests `/healthz` at the router's `storefront_url`. Without that key the dashboard notes it beside the state: a warning would never end in a cluster without a storefront. A 503 with the storefront's own text is a fault and not an absence, because viewers still play |
| Published and Not on sale never updated | One request for each view | They are polled like the safety badge, at most twice a second for a whole library. An open listing says when it has changed |
| A repeated upload of a public film said "It stays private" | One text for every upload | Only a film that the member did not have is called private |
| "The upload is not saved" when only the original did not fit | The original's error stood for both | The original becomes an upload of its own once the film is saved |
| Dismiss left the unencrypted copy | It removed only the card | It discards the upload's records and files |

**Rejected.** A request to the storefront from the dashboard's page, because its content security policy allows only its own
router. Inferring the storefront's state from its sessions, because it has none while nothing is published.

**Cost.** A storefront that hangs delays each overview by 5 s.

**Tests.** `web/tests/dashboard.test.js`: "the dashboard is not healthy while the storefront is down".
`web/tests/studio-transfers.test.js`.
