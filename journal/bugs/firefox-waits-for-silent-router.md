# firefox-waits-for-silent-router (open)

**Found by** an [independent model-run test](../edges-and-seeks-test.md).

**Symptom.** If silent routers share the IP address of live ones, Firefox's first frame takes 5 to 9 s instead of 1.2.

**Cause.** Firefox opens one WebSocket per address at a time, so each silent router blocks the others until its attempt times out after 4 s.

**Options.** None was built, and no bound is shown.

| Option | Assessment |
| --- | --- |
| Close an unanswered attempt when the next one starts | A page knows no addresses, so this would apply to all routers. A connection takes three round trips, and distant viewers would never finish one |
| The same after 1 s, for equal host names | Each silent router would still cost 1 s |
| Ask by STUN which routers run | The page may send no UDP before its viewer acts |
| Probe routers of one host name with `fetch`, which is not serialized, and close the attempts at the silent ones | It could be in time. It adds a second kind of connection to the driver, for routers that fail together with their one machine anyway |
