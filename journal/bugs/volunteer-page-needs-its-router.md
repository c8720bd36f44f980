# The volunteer page depended on the router that served it

Found by an independent model-run test. While that router was down, a second tab could not take over through the others.
A reload during a restore ended on the router's 503 for good.

**Cause.** A page loaded its workers and the routers' list only after it had the store's lock. The 503 was a plain text
that no browser requests again.

**Fix.** A page loads both before it stands by, and its writer opens the store only after the takeover. The 503 of a
starting router has a `Refresh` header. A worker that crashes, or a reload, while the router is entirely down still
waits for that router.

**Cost.** A page that stands by keeps two idle workers. Their memory was not measured.

**Test.** `volunteer-states.test.js`, "a second tab takes over" and "a page outlasts a restore".
