# The withdrawal of a mistyped offer succeeded

**Found by** an independent model-run test of the guards.

**Symptom.** `--offer subtitle:pt-br=none` succeeded, and `subtitle:pt-BR` stayed on sale.

**Cause.** Only scopes with a price were validated.

**Fix.** A withdrawn scope must be in the revision or in the listing.

**Cost.** None.

**Test.** `withdrawal_of_an_unknown_scope_is_refused`, which fails without the fix.
