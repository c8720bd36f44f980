# The volunteer page called an open NAT restricted

**Found by** `nat-kinds.test.js`, which failed in 3 of 24 runs with 12 copies on 4 cores.

**Symptom.** Behind an open NAT, the page showed "Restricted NAT" for good, and routers sent it no viewers with symmetric NATs.

**Cause.** A trace of the page's peer connections in 24 such runs had 2 failures, and in both the filter test never started. The
test takes only a tab that the peer has not contacted, the gateway names two of its own tabs, and the reachability test has just
contacted two. With few tabs on that gateway, four requests found no other, and the assumption "restricted" became the result.
By reading, one handshake that took over 4 s had the same effect.

**Fix.** The rule protects a native node's shared socket. A browser has a socket per channel, so a volunteer's page now takes any
target. It asks for one until it has a result, at intervals of up to 64 s, and concludes "restricted" only from four answered
handshakes that failed. Until then the page shows "Unknown NAT". Viewers and native tabs display no result and are unchanged:
for them, "restricted" means "not known to be open", which only excludes some pairs.

**Cost.** A volunteer's page behind a filter makes three more handshakes, and shows its kind after 16 s. Routers learn it as early as before.

**Not simulated.** Only the page sets `is_filter_test_repeated`. Applied to every simulated browser tab, it shifted two seeded tests so
that they failed, one of them with a seek of 2,141 ms. Scenarios therefore omit the three handshakes. Of 499 wide-area sweep seeds,
3 failed with them and 2 without, each for a stall or a late seek; that sample cannot exclude a small cost.

**Tests.** In the simulator, `browser_tab_tests_its_filter_with_tabs_that_it_has_contacted`,
`browser_tab_displays_no_filter_until_its_gateway_has_a_target` and `browser_tab_repeats_a_filter_test_whose_handshake_times_out`.
All three fail without the fix. A first version counted only failures with targets that have a public address, and so never had a
result on a private network; `browser_tab_tests_its_filter_with_tabs_that_have_no_public_address` covers that.

**A second cause of the test's failures.** Failovers under load left a router without tabs in 2 of 64 runs. A page that is alone on its
gateway has no target, and rightly shows "Unknown NAT". `nat-kinds.test.js` now starts a tab for each router while the page shows that, and
asserts what it did before. It then passed 24 of 24 runs with 12 copies on 4 cores.
