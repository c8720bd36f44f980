# empty-tabs-hide-holders

**Found by** an independent model-run test of the guards.

**Symptom.** Eight anonymous sessions that claimed every pack and a 1 Tbit/s uplink made every title unreadable.

**Cause.** Their claims counted without a challenge, and source lists kept the 8 holders with the highest stated uplinks.

**Fix.** The claims no longer count (see `reregistration-evades-audit.md`). A list that must be cut, for a reader or for a copy, takes
archives, then one counted holder per network, then the rest, each at random and anew every second. Stated uplinks only order the result.
The 3 sources of a row in a decoding are still not sampled.

**Cost.** A shuffle for packs with over 8 holders.

**Tests.** `directory.rs`: `stated_uplinks_hide_no_source`.
