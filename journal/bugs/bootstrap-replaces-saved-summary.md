# A mistaken bootstrap replaced the operator's saved summary

**Found by** an independent model-run test, as a lead from reading.

**Symptom.** `routers wait` on a cluster that was bootstrapped in the lost one's directory overwrote the list of archive nodes
that the later restore needs.

**Cause.** The summary names no cluster, and `catalog bootstrap` asked only for the credentials to be moved away.

**Fix.** It refuses while that file exists too.

**Test.** `bootstrap_keeps_the_saved_summary_of_another_cluster`.
