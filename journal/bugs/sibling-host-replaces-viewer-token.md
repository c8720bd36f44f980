# Another host of the domain could replace a viewer's token

**Found by** an independent model-run test.

**Symptom.** One page view on `www` erased a paid rental, and gave that site the next one.

**Cause.** Browsers let any host of a domain set the cookie, and the storefront adopted its value.

**Fix.** With HTTPS the cookie has the [prefix `__Host-`](../viewer-cookie.md).

**Cost.** One read for a browser that has only the earlier cookie. The cookie accompanies requests for pages too.

**Test.** `https_storefront_protects_its_cookie_mails_past_refusals_and_saves_reports_at_its_exit`, `earlier_cookie_counts_only_for_a_purchase_before_the_renaming`.
