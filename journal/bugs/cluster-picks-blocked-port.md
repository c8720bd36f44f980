# A local cluster picked a port that browsers block

**Found by** a model-run fault test of Studio.

**Symptom.** Chromium once refused a cluster's Studio page with `ERR_UNSAFE_PORT`.

**Cause.** The random ports, from 10000 to 31999, included 10080.

**Fix.** They start at 10081.

**Cost.** None.

**Test.** `ports::tests::browsers_block_no_server_port`.
