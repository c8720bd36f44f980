# Containing a removed member's key

## Problem

Links are signed offline, and routers checked only the signature and a denylist. After `member remove`, the commands refused the key, but its holder
could still sign a ticket with the library, or sign a delegation to a second key. That delegate could then also revoke any ticket of the title,
because a storefront must be able to end a refunded rental of a frozen title.

## Options

| Option | Result |
| --- | --- |
| Refuse every link of a removed member | Ends paid rentals and festival screeners. That is a takedown |
| Put the time of issue in the ticket | The signer chooses it |
| Routers countersign each link | Links grow by a signature and a time, existing links have none, and a new cluster secret would end all links |
| Require every link to be in the log | Ends the links of the previous release, and a new link could not open at a router without a leader |
| **Log links, and require that only after a removal** | Chosen. Nothing changes for an enrolled member |

The log has a hash of what the owner signed, not the ticket ID, which a thief could reuse with other ranges or no expiry. For a rental that is the
delegation, so 15,000 rentals of a premiere add one row, and the storefront keeps working after the removal.

`upload`, `grant` and Studio register their links, so a screener that nobody has opened survives. Routers register everything else at its first open,
in the background: the open waits for nothing, and a failed proposal is repeated at the next open. That covers existing links and the storefront's
delegations, which it opens in turn, one title a second.

## What remains

- A link of the previous release that nobody has opened since the upgrade cannot be told from a forged one. It ends at the removal, unless the operator passes `--trust-key`.
- Between the theft and the removal the thief is a member. `--revoke-since` removes the rows of that period, the owner's own included.
