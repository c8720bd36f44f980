# What a record of the storefront under faults showed

A model that had not written the storefront listed the manual's promises, and wrote
`tests/regressions/storefront/faults-break-promises.mjs`. About 700 viewers buy five titles through the nginx site, with a Stripe mock.
Meanwhile instances, routers and PostgreSQL are killed, paused and cut off, one instance's clock is 200 s ahead, showings are moved and
canceled, and a backup from before those changes is restored after their first start. A run has 13,000 to 20,000 requests.

## Results

| Database, restore, seed | Before: responses with an early or canceled key | Before: confirmed tickets that lost their seats | After |
| --- | --- | --- | --- |
| PostgreSQL, new machine, 1 | 638 | 18 of 60 | No violation |
| SQLite, new machine, 2 | 552 | 0; the showing did not sell out | No violation. An earlier attempt ended before its first fault, when its instance vanished without a log line |
| PostgreSQL, failover, 3 | 578 | 50 of 60 | No violation |
| PostgreSQL, same machine, 4 | Not run | Not run | No violation |
| PostgreSQL, failover, 5 | Not run | Not run | No violation |
| SQLite, same machine, 6 | Not run | Not run | No violation |

No run lost money or sent a refund twice. No violation came from the cache of title reads, SQLite's readers or its writer.

## A restored showing answered before it had caught up

The routers' markers restored a move, but only with the title's next check. A request for the release key causes no check, and requests for
links do not wait for one that runs. For 0.5 to 3 s the storefront served the backup's showing, which had started. nginx then kept the key,
which opens every link that was sealed before the move.

| Option | Verdict |
| --- | --- |
| Check the title in the release's handler | It fails open when no router answers, and links have the same gap |
| Refuse all requests after a restore until each title is checked | With 15,000 titles that takes too long, and ordinary rentals need no such wait |
| Mark the showings that had not ended as unconfirmed, until a current answer | Chosen. The waiting room already handles a sealed link and a pending key |

The cost: a restore during a premiere, while the catalog also has no leader, admits nobody new until it has one.

A showing can be canceled in its last 10 s, but an instance never read a final showing again, and published its key. A job now discards
such readings every second. Reading again within the request was rejected, because a database that hangs would then delay the start.

## New buyers took the seats of lost tickets

Stripe's records return with the reconciliation, which took up to 36 s under further faults. Meanwhile the restored seats seemed free, so the lost
tickets were refunded as sold out. After a failover no instance restarts, so the reconciliation could be an hour away.

A lost interval now starts a reconciliation. Until one has succeeded, checkouts, claims and payment events for limited seats get 503, and a second
run applies the refused events. After 15 minutes sales resume anyway, because one refund that stays pending fails every run.

One gap remains, and was not provoked. Sessions return in the order of their creation. A lost payment that had found no seat, and whose refund was not sent yet,
can thus take the seat of a later session. That ticket is then refunded. Lost holds and lost voucher tickets do not return either.
[A later change](restore-and-refunds.md) closed that gap, and removed the 15 minutes.

The script first required lost rentals to return within 25 s. The manual promises no time, and faults interrupt the reconciliation, so it now
requires that each returns by the end and stays from then on.

## Smaller findings

- An unstarted rental ends 30 days after its purchase, so its refund after a takedown waited 30 days instead of 48 hours. Its viewer cannot watch
  either way, so it now waits for the length of its period. A ticket still waits for its showing.
- `publish --latest` with a longer cut left tickets shorter than the film.
- `--showing "2027-07-01T20:00[America/New_York]"` ignored its zone. It is now refused. Times and windows at the changes of daylight saving were right.
- Two older scripts were wrong, not the product. One slept until an unstarted rental's expiry, and one read commands from a page that no longer has them.
- A wrong guess: `frozen-owner-revokes-links.py` seemed to need an assertion that routers refuse its request. They accept it by design, so that refunds work on frozen
  titles, and limit it to that delegate's own links. The assertion was not kept.
