# A new offer put the withdrawn ones back on sale

**Found by** an independent model-run test of the guards.

**Symptom.** After `unpublish`, `publish --offer chapters=2` also restored `film=free`, and a new viewer got the whole film.

**Cause.** `unpublish` only hides the listing, and `publish` keeps the offers that it does not name.

**Fix.** If the command names offers of an unpublished title, it withdraws the others. Without `--offer` it restores them. Studio shows all
prices before it publishes, so it is unchanged.

**Cost.** To change one price of an unpublished title, an owner names every offer.

**Test.** `named_offers_replace_those_of_an_unpublished_title`, which fails without the fix.
