# Only one database acts

## Problem

After a restore on a new machine, the former one booted and refunded 3 of 3 of the new one's purchases. A rehearsal of the backup did the same.
The two cases need opposite winners: the newer database in the first, and the older in the second. So no generation number can decide.

## Options

| Option | Result |
| --- | --- |
| A generation in Stripe's metadata or at the routers | Stops the former machine, but a rehearsal stops the real storefront |
| A claim at the routers, which a running storefront vetoes within some seconds | Needs a title that both databases have. A rehearsal during a restart or a pause stops the real storefront for good |
| An option that marks a rehearsal | The default would stay unsafe |
| **The database that answers at the public URL acts** | Chosen. Viewers and Stripe reach that one, the operator switches it anyway, and a wrong verdict heals |

A stored ID would not tell a file's copy from its original, and a token for each process is in every backup of it. So each probe stores a new token.

A storefront that cannot reach its own URL, as behind some NATs, must sell. Without an answer the previous verdict therefore stays, and a new copy acts.
If two do act, neither refunds the other's purchases, because a recreated order is replayed and an unknown product is held for 7 days.

## Limits

Two copies that each find themselves at their public URL both act, as do two without one. Each instance costs one request and one write every 3 s, and
a former database learns of its successor up to 5 s late.

## Later amendments

A copy behind a NAT never gets its own reply. Any request for the public host could replace that, but stale DNS caches still send those to a former machine,
which would then act during each restart of its successor. So it counts only for a restored copy to which the URL has never led.

A database now stores its URL, and probes it once before it adopts another. Probing it for good would let a returning machine stop its successor.

Two PostgreSQL hosts can both accept writes.

| Choice of a host | Result |
| --- | --- |
| The first | A rebooted primary split the storefront, and fed its backups |
| The highest timeline | Built first. A standby that was promoted by mistake displaced the primary that served |
| The timeline that an instance has last used, compared every 10 s | Built second. A rehearsal, one refused connection or a returning server each moved a healthy instance to stale data |
| **At a start, the latest use by a database that is not read-only** | Chosen. A running instance leaves only a host that fails, so two that have split stay so |
