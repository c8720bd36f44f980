# Any peer could make the routers drop any tab

**Found by** an independent model-run test of the guards.

**How it showed:** An anonymous peer opened a data channel to each tab and sent `Relay` with a forged heartbeat. The
routers counted 0-1 of 6 running tabs, `status` called an intact title `lost`, and uploads failed (3 of 3).

**Cause:** `Sessions::handle_message` took session messages from any connection. The tab forwarded the heartbeat to a
router, which closes the carrier of an invalid one. `Refuse` on a data channel also reset the reconnection backoff.

**Fix:** `Sessions` ignores every message on a connection that it did not open to a router. The first attempt
left out the timing connections, and failed two tests of regions. The other router messages in `Endpoint::handle_message` already required a session.

**Cost:** None.

**Test:** `sessions::tests::relays_a_heartbeat_only_from_a_router_connection`.
