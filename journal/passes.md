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

| Option | Outcome |
| --- | --- |
| No table: the chapters paid since the viewer's latest rental of the film (until 2f97766e) | Nothing tied the film to them. A later refund, also the automatic one of an interrupted chapter, left the film at its lower price. So did a restore, and a wholly credited film was a free rental |
| Compare the credit again when the payment arrives (2f97766e) | Covers the checkout only |
| End the film whenever a chapter becomes due a refund | An outage of 10 s at a chapter's expiry would stop the film and refund all of it |
| **The film's order lists the payments that it transfers to its rental** | One condition says whether a payment is transferred. The credit, due refunds and the admission of the order all read it |

Stripe's metadata has that list, so the film and its chapters may return from a restore in any order. A wholly credited film has an order of 0,
which is in no statement and never due, so every rule for paid rentals applies to it unchanged. A voucher or a pass no longer uses up the credit.
A chapter's refund after the film's expiry changes nothing else: refunding the film too would only enlarge the owner's loss.

A remainder below Stripe's minimum charge would make the film impossible to buy, so it is waived. The minimums are from memory of Stripe's list, and depend on the account's currency.

## Limits

- If a restore loses the pass itself, Stripe's payments for it are refunded in full, but their links play until they expire.
- A restore loses a wholly credited film like a voucher's rental: the credit counts again, and the lost link plays until it expires or is claimed again.
- Only Stripe's mock has been used. The property test has no outage of the storefront, which the shares meet as ordinary rentals.
