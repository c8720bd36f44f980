# `relay-only-leaves-connection`

- **Found** by one failure of the browser test "relay-only mode starts while a request to the storefront is pending" on a loaded machine: a peer connection was open just after the viewer had chosen relay-only mode. Six further runs passed.
- **Cause, from the code and not from a trace:** the page terminates the worker and closes its connections. A request for a channel that the worker had already sent still reached the main thread, and created a connection that nothing closed.
  It asked the routers' STUN servers, and if it answered an offer, it could also contact that peer.
- **Fix:** `Connections` constructs no connection after `closeAll`.
- **Test:** that browser test, which meets the race only by chance.
