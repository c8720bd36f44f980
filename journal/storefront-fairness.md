# A queue for each address

**Problem.** Independent model-run tests raised other viewers' purchases to 11 s and more from one address, within the proxy's limits, through TV codes and through joined rentals. Both were
slow transactions in a queue that all clients shared. The next slow route would have done the same.

| Option | Result |
| --- | --- |
| Only make those two cheap | Done too, but it protects against no third. |
| A low rate for each address | A campus shares one, and buys a premiere together. Used only for TV codes and checkouts of passes, which leave many rows. |
| Few concurrent requests for each address | A checkout waits for Stripe without using anything, so this would throttle that campus too. |
| **Few concurrent transactions for each address** | Chosen. |

An address, or an IPv6 /64, has 12 slots before the shared queue, so another's transaction waits for at most 12 of them. One address can still use all connections.
Beyond 2,048 waiting transactions it gets 429, which, unlike 503, does not make nginx avoid the instance.

A check of a title is shared between clients, so its transactions belong to none: otherwise everyone would wait in the flooder's queue. Each address may wait for 128 checks instead.
Owners' requests and screeners' first reports use the same type with 4 slots and 1.

With the finders' scripts on SQLite, the slowest of about 80 purchases from another address took 0.06 s and 0.05 s. These runs include the cheaper transactions and the proxy's
new limit, so they do not show the queues' own gain. The benchmark of a premiere was not repeated.

The first test of the order failed on PostgreSQL, with the other address served 199th: it had its slot at once, but had to open a connection while an open one served the flood.

## The other routes

A further script sent 900 requests a second to six routes in turn, on both databases and on a machine with a load of 50. Another address's slowest purchase took 0.23 s beside checkouts,
free claims and a pass's page, vouchers and checkouts. Beside a poster of 6 MB it took 2.9 s, so the site now admits one unscaled poster a second from an address.
On SQLite, the flooding address got only 320 free claims a second, perhaps because at most 12 of its writes share a commit.

That guess was right in kind: a test that sends a premiere of 15,000 from one address got 429 for a third of its events on a loaded machine. An address now has 64 slots for SQLite's writes, which is one
batch, and a provider's signed events belong to no address.

All viewers also share the Stripe account's rate limit, so an address creates at most 6 sessions at a time.
