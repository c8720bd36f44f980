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
such a join decides nothing for its sender, so the stranger cannot lock the buyer out. Each separated part takes the rentals and orders that its own tokens have bought.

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

| For a purchase in a browser that has opened a receipt | Result |
| --- | --- |
| Leave it with the sender | Whoever gets a victim to open a link could take the victim's rentals. |
| Give it to both parts | A rental has one viewer in every query, and a copy would escape refunds. |
| Mail the separated part again | Its address is deleted after 14 days, and may be the one that has stopped working. |
| Let the ended link open the separated browsers | They would stay joined to each other. |
| **Make that browser the sender of the purchase's receipt** | Chosen. The link and the purchase cannot be parted. |

Making every buyer the sender was rejected: a phone that mistypes the address could not end the link to a laptop's purchase.

0.4.0 stored a link as an alias, exactly like a browser. Every alias of a viewer who has had a receipt, except a TV, therefore counts as having come through one. Its address is the stored one, or else the next
that is given. Taking a deleted address for another would have separated the devices of each returning viewer. The price is that after 14 days only a second change ends such a link.
