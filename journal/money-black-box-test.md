# An independent test of credit, shares and restores

## Method

Real processes with the Stripe mock: one instance on SQLite, and three on PostgreSQL behind nginx. The machine's load average was 70 to 130 on 22 cores until the last runs.

- **Rights.** About 100 commands of an owner, co-producers, a stranger and a removed member, on the film and on others, before and after a removal and a restore.
- **Money.** Nine sequences of chapters, a film, a pass and whole or partial refunds. Each ran once for every position of the backup between its steps, which gives 40 viewers.
  Shares changed after the backup. The statement had to equal Stripe's sums, and every viewer's rental and every row had to be the same after the restore.
- **Faults.** `faults-break-promises.mjs` with new seeds, and the property tests with 100 seeds on SQLite and 20 on PostgreSQL. Those passed, on the code before the pipelined queries.

## Findings

| Finding | Cause | Outcome |
| --- | --- | --- |
| A viewer's confirmed film was ended and refunded by a restore | The backup had an earlier order of the film with the same credit, and lacked its refund. The routers' revocation ended that rental, but only a refund releases credit, and refunds are replayed after payments | Fixed: the refunds of competing orders are read before a credited order is settled. The property test accepts any payment that is refunded, so it could not see this |
| A restore gave a co-producer's 40% of a bank debit to the owner | A recovered payment was dated at its submission unless the month could differ | Fixed: Stripe's event is always looked up. That is one more request for each recovered payment, after two; its time was not measured. Asking only after a change of shares would depend on the routers having answered first |
| The same for a card, between its submission and its event | Stripe cannot filter events by session, so each recovered payment would list those of all others | Open: `restored-card-payment-has-earlier-shares` |
| A deleted title does not get back its lost changes of co-producers | The routers' refusal has no revocations | Left: the payments after such a change are lost too, and are refunded, so every member's net is 0 |
| `co-producer titles` still lists a film just after a restore has lost the removal, and `co-producer list` does not show the owner's `revoke --link` | Neither asks the routers about it | Left: the member's requests and the link are refused |

No command did more or less than the manual allows. With three films, `rentals`, `statement` and the `co-producer` commands had medians of 9 to 45 ms on a quieter machine, and up to 300 ms under load.

## Fault runs

| Database | Restore and seed | Result |
| --- | --- | --- |
| SQLite | `new-machine` 7301, `same-machine` 7302, `none` 7303 | Held |
| PostgreSQL | `new-machine` 7312 | Held |
| PostgreSQL | `failover` 7311, `same-machine` 7313, `none` 7314 | No verdict: an owner's command came too late for its showing, and median latencies reached 4 to 13 s |
| PostgreSQL, with [pipelined queries](storefront-round-trips.md) | The same three | Held |

The harness forwards all of PostgreSQL's traffic through its own process. The repetition had both newer code and less load, so it does not show which of them mattered.

## Review of changed tests

| Test | Verdict |
| --- | --- |
| `check_payments` | A chapter's payment is excused only if its film's order is kept, and that film must then have played. Two assertions are new. A lost order of 0 is excused, because Stripe has no record of it |
| `check_statement` | Stricter: the same equality now holds for the sum of the members' parts, and each part is compared with its exact value |
| `find_denial` | It denies the same revisions, with the reason that real routers give |
| `seats_wait_for_the_reconciliation_that_recovers_lost_tickets` | Stricter: seats still wait after a day, and after a replay that began before another restore |

Without the call of `end_uncovered_rentals`, three tests in `tests::credit` fail, and so does the property test of credit.
