# A cut-off router's dashboard reported safe titles as lost

Found by an independent model-run test of the dashboard.

**Symptom.** The dashboard of a router without links to the others said "Lost" for a title that they showed as safe.

**Cause.** Title states come from the local directory, which lacks the other routers' tabs.

**Fix.** Without figures from a ready router, the page says that the titles' states are unknown. Since
[a later fix](saved-title-reported-lost.md), such a router calls no title lost in `/api/v1/titles` or `/metrics` either.

**Cost.** No title states while no router is ready.

**Test.** `web/tests/dashboard.test.js`: "the dashboard reports only what its router can know", with an edited response.
