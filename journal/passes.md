# Passes, and credit for chapters

## Problem

A festival sells one ticket for many members' films. Every rule of money was written for one order with one title and one rental:
compensation, due refunds, revocations, restores and the statement. The options below were compared by reasoning, not by building them.

## One payment, many films

| Option | Outcome |
| --- | --- |
| One order with many rentals, divided when the statement is printed | Every query that joins an order to its rental changes, and a refund has no film |
| Refund the whole pass if any film fails | Simple, but one member's deletion would take every other member's earnings |
| **An order for the provider, and a share for each film that is itself an order** | The existing rules apply to each share unchanged. Only the payment and its refunds are new |

Shares are created at checkout, so each keeps the revision that was on sale, and a refund that overtakes the payment finds them. Their IDs are the order's
with a suffix, and their amounts follow from the pass, so Stripe's metadata needs only the pass's ID to recreate them after a restore.
A viewer can edit the address of another provider's payment page to name one share. That counts as a wrong payment.

## Dividing refunds

A payment's refunds are otherwise recomputed from the provider's list. For shares that is unstable: when an earlier refund fails, a later refund of
"the rest" would be divided differently, and a month that has been paid out would change. Each refund is therefore divided once, in `refund_parts`.

Stripe refuses a second refund of "what remains", which protects ordinary orders from two instances. It would accept a second refund of one share, so that request has
an idempotency key, made of the share, its amount and the number of its refunds in the same list from which the amount was computed.

## Consent

If owners joined an open pass one by one, each later film would lower the shares to which the earlier owners had agreed. A pass is therefore a fixed list of films with
fixed terms, including the number of vouchers. Shares are equal: weights by duration or price invite an owner to change them, and shares by viewing cannot be known in the month of the payment.

## Chapters

The credit has no table. It is the chapters that were paid in the last 30 days and since the viewer's latest rental of the film, so a restore or a refund needs no rule of its own.
A remainder below Stripe's minimum charge would make the film impossible to buy, so it is waived. The minimums are from memory of Stripe's list, and depend on the account's currency.

## Limits

- If a restore loses the pass itself, Stripe's payments for it are refunded in full, but their links play until they expire.
- A chapter that is refunded after the film was bought keeps its credit.
- Only Stripe's mock has been used. The property test has no outage of the storefront, which the shares meet as ordinary rentals.
