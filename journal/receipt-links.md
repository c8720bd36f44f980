# Links in receipts

**Problem.** A receipt's link was a random token with a permanent alias. A mistyped address kept all later rentals, and a restore lost the link.

**The code** is now the hash of the token that gave the address, a MAC of the address, and a MAC of both. It needs no row to open. Neither part is a secret, so it is not encrypted.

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
