# Viewers who share an address are refused

Found by an independent model-run test of deployments. The nginx site refused 24 of 60 viewers on one campus.

**Cause.** Its limit of 30 requests a second was that of one browser. It was so low because a search reads the whole catalog.

**Fix.** Searches have a limit of their own. The general one admits 20,000 requests at once, and then 1,000 a second.

**Test.** `packaging/test-nginx`.
