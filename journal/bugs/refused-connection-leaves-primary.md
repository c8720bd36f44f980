# A refused connection moves an instance to a stale copy

**Found by** an independent model-run test of a fix.

**Symptom.** Beside a mistakenly promoted standby, the primary was at `max_connections` for 8 s under load. The instance moved to the copy for good. It is a regression of the fix of [returned-primary-splits-storefront](returned-primary-splits-storefront.md), which stays because that bug needs only a reboot after an ordinary failover.

**Cause.** Any error of one new connection tries the next host. Its later timeline then ends the working connections, and forbids the return.

**Fix.** None yet. Untried: a refusal by the current server itself (SQLSTATE 53300 or 57P03) should try no other host, and a host whose last use is well before the instance's own heartbeat should be refused.

**Test.** `tests/known-bugs/upgrade/refused-connection-leaves-primary.py`, which is expected to fail.
