# One predicted duration for slow tabs

## Problem

Eight bug fixes had each added a way to call a tab slow: `is_downlink_slow`, `is_known_slow`, `is_proven_fast`, `fits_limited_backlog`, `has_limited_tab`,
`is_relay_faster` and more, with six lists of tabs in every gateway's load. Each fix had broken an earlier one. All figures are from the simulated tests of
`slow_destinations.rs` and `slow_tabs.rs`, whose limits did not change.

## Design

A gateway describes a tab by its backlog and its rate: the download limit, or the total rate of its copies when one was last four times slower than its sources.
It advertises the fastest tabs with space and the fastest full ones. Placement, the turn to relay-only tabs, the wait for an eviction and the move of a running copy
all compare `predict_copy_duration`. The saturated downlink that a tab reports no longer enters: heavy repair saturates every new tab, and including it changed no result
of `overload.rs` or `home_link.rs`.

## What failed

| Attempt | Result |
| --- | --- |
| Move every copy for which a faster tab is advertised | All copies left eight limited tabs for one unmeasured relay-only tab: 186 to 279 s against a limit of 165. A gateway now moves one copy per scan to each tab |
| A measured rate doubles every 30 or 60 s | A slow tab soon seemed fast, and took a copy that was about to finish |
| A measured rate holds for 5 minutes | Stalling sources made honest tabs slow. It now holds for 2, and a tab that answers but receives nothing is not measured |
| A move must also regain the copy's elapsed time | The last copy stayed on a tab with a slow downlink |
| Predictions alone move copies between limited tabs | They moved on loads that were a second old, up to three times. Without a measurement, only a fast tab takes a copy |

Two causes were older than this change. A tab with a full downlink often loses its session, and registered again as unmeasured, so the gateway now remembers
the measurement. And the two further relayed copies beside slow ones went to the slow tab itself, so a relay-only tab now has two slots.

The factor by which a move must gain was not sensitive: the tests pass with 1, 1.5 and 2.
