# The volunteer page made false statements and misread a limit

Found by an independent model-run test of the volunteer page.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The footer promised three copies of every pack, beside the warning of an only copy | Static text | It promises no count, and refers to the warning |
| A daily limit of "0,5" became 5 GB or none | A browser's number field drops a comma in most locales. Studio's price "4,50" became 450 in the same way | Text fields with one parser, which takes a comma or a point. It refuses "1,000", which has two readings |
| The page reported a blocked network, and relayed | The gateway named paused tabs as targets of the reachability test, and they refuse channels | It names no silent or paused tab. Without a target, the test has no result |
| The speed test sent 5.7 MB with a daily limit of 1 MB (simulated) | The tab sent every burst that the gateway requested | It declines a burst of over 5% of its remaining volume, and the gateway takes the result so far |

**Cost.** A tab with a small daily limit has a less exact first estimate of its uplink, and 1 Mbit/s if it declines the first
burst. Its own estimate then replaces that.

**Tests.** `sim/tests/durability/volunteers.rs`: `new_tab_does_not_take_paused_tabs_for_a_blocked_network` and
`uplink_measurement_leaves_most_of_the_daily_volume`.
`web/tests/volunteer-recovery.test.js` and `studio-drafts.test.js`: the tests of a decimal comma.
