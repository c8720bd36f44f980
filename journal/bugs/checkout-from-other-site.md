# Any site could start a checkout in a browser without `Sec-Fetch-Site`

**Found by** a model-run audit of the journal.

**Symptom.** By the code, such a navigation created an order and opened its payment page.

**Cause.** Only that header was checked.

**Fix.** Without it, a navigation needs the storefront's own `Referer`, which the payment links now send. Programs, which do not ask for HTML, need neither. `SameSite=Strict` was rejected: one request without the cookie would replace a viewer's token.

**Cost.** An old browser that also strips referrers within one site cannot pay.

**Test.** `navigation_without_fetch_metadata_reaches_a_checkout_only_from_the_storefronts_page`.
