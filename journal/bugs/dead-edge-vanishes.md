# A dead edge vanished from the dashboard

Found by an independent model-run test. With its only edge dead, the dashboard said "Healthy" and "No edge has joined."
No alert rule covered an edge.

**Cause.** Routers forgot an edge as soon as its reports ended.

**Fix.** A router remembers the edges that have reported to it while their tokens are valid, and lists those that report
no more. The dashboard and `BlindcastEdgeDown` warn about them. A fixed period was rejected, because it would end the
warning for a dead edge and keep it for a retired one.

**Cost.** An edge that is stopped on purpose raises the warning until its token is revoked or expires. A router's
restart forgets it.

**Test.** `edge.test.js`, and `packaging/alerts.test.yml`.
