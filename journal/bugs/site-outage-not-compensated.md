# Site outage not compensated

Found by an independent model-run test of the clients. After 40 s without the storefront and the router, no rental was
extended or refunded.

**Cause.** The start of an outage was only in memory.

**Fix.** The storefront stores a heartbeat while routers answer. At the first answer after a start, a heartbeat that is
10 s old starts an outage.

**Cost.** One write every 3 s. A rental that ends while the storefront is stopped for 10 s is due a refund.

**Test.** "a rental is extended by the storefront's downtime".
