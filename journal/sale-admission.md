# One check for every sale

**Problem.** Checkouts, their payments, vouchers, credit, passes and passes' vouchers each had a list of checks. Independent model-run tests found the differences: a pass
used an old answer of the routers, and a credit ignored pending payments, TVs and a given voucher.

**Choice.** `admit_sale` takes one rental and its *tender*, and returns a seat or a refusal. A pass is one sale for each film. A payment's refusal becomes the reason for its refund. What
differs by tender is now stated there: a pending order outlasts its offer, a voucher extends, and a free offer spends nothing. The checks that need more than the database,
which are the routers' answer, the country and the shown terms, are in one function of the HTTP layer.

Judging a whole pass first and its shares afterwards would have needed two functions again. Instead, the test for a duplicate ignores the rentals of the same payment.

## What a rental covers

Links accepted a rental in any revision with the same times. Sales counted it only if its revision had all tracks of the new one, whatever the picture. So one viewer played
a version that was still for sale, and another could neither play nor rent one.

| Rule for both | Result |
| --- | --- |
| The same times suffice | An owner could never sell a restoration or a new dub to earlier renters, which the manual allows. |
| Only the rented revision | A viewer pays again for a revision that merely lacks a dub, and cannot add subtitles that only that revision has. |
| **The rented revision has the same content, and all tracks in at least their resolution** | Chosen. |

Moving rentals at a publication is a separate question, and is unchanged. One case of an older test relied on the leak: paid subtitles of a revision with another dub
opened that whole revision. They are now refused as being for another version.
