# A cookie that no other host can set

**Problem.** Any host of the storefront's domain could set `blindcast_viewer`, and the storefront adopted that token. Browsers prevent this only for names with the prefix
`__Host-`. Viewers have no account, so those with the earlier cookie must keep their rentals, and a request does not say which host has set a cookie.

| Rule for the earlier cookie | Result |
| --- | --- |
| Always adopt it | Protects only browsers that have returned since the upgrade, and no new viewer. |
| Adopt it if its viewer has a rental | A trailer gives an attacker one. |
| Move its rentals to a new token | Breaks private links and joined browsers. Moving those too moves the attacker's. |
| **Adopt it if its viewer bought something before the renaming, and no other such cookie is present** | Chosen. |

The database records the first start with an `https` URL, so an operator who adds that later is covered too. Clients that are no browsers keep using either name.
Cookie names are compared without decoding, since the library would read `%5F_Host-` as the prefix, which browsers do not protect.

A host that holds a token with a purchase from before the renaming can still plant it in a browser that has no new cookie yet.

## A purchase that a restore has lost

A browser that arrived before the replay of its only purchase got a new token, which then hid the earlier cookie for good.

| Option | Result |
| --- | --- |
| Set no token while payments are being recovered | With another provider, nothing says when that ends. |
| Prefer a qualifying earlier cookie while the new token has bought nothing | Fails if the viewer claims a trailer meanwhile, and lets a host plant its token in any browser without a purchase. |
| Join both whenever the earlier one qualifies | That host would get all rentals of any browser. |
| **Bind the new token to the earlier cookie, and join them once that qualifies** | Chosen. It admits exactly what a complete database would have. |

The binding is a hash in the token's last 4 bytes, which leaves 96 random bits. Only a database that has been restored issues such tokens, and only their requests cost another read.
