# Links in receipts

**Problem.** A receipt's link was a random token with a permanent alias. A mistyped address kept all later rentals, and a restore lost the link.

**The code** is now the hash of a token, which is its *sender*, a MAC of the address, a version, and a MAC of all three. It needs no row to open. No part is a secret, so it is not encrypted.

## Ending the access

Another address revokes the earlier links. The browsers that have opened one must lose their access too, and so must those that have joined them.

| Option | Result |
| --- | --- |
| Delete the link's alias | The stranger's browser has its own. |
| Mark each alias with the address that it came through | The stranger joins a further viewer of their own, which then holds the rows and has no mark. Each rule for inheriting marks had such a case. |
| Let a recipient's browser only play, like a TV | A viewer who has lost the first browser could never pay or add a device again. |
| **Record who joined whom** | Chosen. |

The joins form a tree, and those through a receipt have its address. A change of address removes the joins that lead away from the requester through another address. Whoever is behind
such a join decides nothing for its sender, so the stranger cannot lock the buyer out. Each separated part takes its orders, and [keeps what it has paid for](#who-keeps-a-second-devices-purchase).

A viewer has at most 500 tokens, which bounds that work. The receipt is repeated for the first 5 changes only, because one purchase could otherwise send mail to any number of addresses.

The first version resolved the joining token after its aliases had moved, and made a viewer its own alias. The property test of payments found that at seed 13.

## Which links have ended

The first rule was a row for each link, with a flag. Independent model-run tests found three cases that it missed: a link whose row a restore had lost, a link of 0.4.0, and a purchase on a second device.

| Rule | Result |
| --- | --- |
| Accept only the sender's current address | After a restore, the backup's address would end the link of the corrected one. |
| Compare the link's time with that of the address | A clock that was ahead makes a link irrevocable. |
| **A row for each sender. A link has ended if that has another address and a higher version** | Chosen. A version is the previous one plus 1, or the time if that is more, so the clock matters only across a restore. |

Rows exist only for viewers with a purchase, so strangers add none.

A link with a higher version than its sender's row proves a correction that a restore has lost, so opening it repeats that. It also names a second device that has made its purchase, whose lost join it repeats.

## Who keeps a second device's purchase

| Rule | Result |
| --- | --- |
| That device alone | The first rule. The rental left the laptop, and no link opened it. |
| That device, as the sender of the purchase's receipt | Built second, and broken by a test within minutes: the former address's link stayed valid, and opened everything once the phone had joined again. After a restore it opened too little. |
| The sender alone | A friend who pays in a shared browser loses the rental. |
| Mail the separated part again | Its address is deleted after 14 days, and may be the one that has stopped working. |
| A copy for each part | It would escape refunds and revocations. |
| **The sender, and the device gets a share** | Chosen. Nobody loses a rental, and every link has one sender again. |

The wrong guess was that a rental could not have two viewers, because many queries name one. Access and sales all read one list, and only passes have a query of their own.

What a browser had before its join leaves with it. Sharing that too would let one purchase be passed from viewer to viewer, each with its own limit of devices.

## Links of 0.4.0

0.4.0 stored a link as an alias, exactly like a browser, and did not record who bought what. The aliases of a viewer who has had a receipt, except TVs, are therefore marked.

| Rule | Result |
| --- | --- |
| They are the buyer's devices | No correction ended such a link. |
| They have come through the stored address | Built second. A phone lost the rental that it had paid for, and could not correct an address. |
| Any address ends them | Each returning viewer would lose the other devices, and sent receipts would stop working. |
| **A change by any of them separates the others, which get shares of the earlier rentals** | Chosen. |

So such a link keeps the rentals from before the upgrade until they end. If its address was corrected before the upgrade, or has been deleted, only the next change ends it.

That rule let the link itself keep the earlier rentals, and pass them to anyone who opened it. The link and a browser differ in their use: only a browser is sent as a cookie.
So a token whose only rentals are such shares is refused as a code, and whoever opens a marked token after the upgrade gets a marked join without shares.
A browser that has joined before the upgrade still keeps them, and its private link opens them once it has asked for that link again.

## A second record of a link's end

| Option | Result |
| --- | --- |
| The corrected link, when it is opened | Built first. Until then the former address had its link back, and got receipts. |
| The address's version in Stripe's metadata | Only a later payment would carry it. |
| A marker for each change of address | One purchase could fill the routers' catalog. |
| **A marker for each mailed link that ends** | Chosen. Mails are limited already. It is in the title of the viewer's oldest purchase, which a backup most likely has. |

## Pending orders

An order that is unpaid at a separation stays with its buyer, who may cancel it and must not pay twice. The other side gets a share at the settlement. Shares have their own
receipts, so the payment reaches the sender's new address. Moving the order to the sender instead would have hidden the pending payment from the device that made it.
