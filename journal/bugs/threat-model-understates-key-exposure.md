# The threat model understated who can obtain keys

**Found by** an independent model-run test of guards and limits.

**Symptom.** The storefront "cannot open other titles or later epochs", but its script receives the keys of every
screener that is opened in its player. The network "cannot read keys" even without TLS, but rentals' keys and title keys
are in the storefront's HTTP bodies.

**Cause.** Both cells described only what the cryptography and the routers' protocol expose.

**Fix.** The cells state both paths. After a reading of the code, the document also states that relayed heartbeats show
denials to tabs, that the archive token can get last replicas evicted, and that `--revoke-since` leaves a thief's offers
under an older delegation. The programs are unchanged, so all five exposures remain.

**Cost.** None.

**Test.** None in the suites, because only the document changed.
