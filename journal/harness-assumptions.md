# Values that the product assumed and the harness satisfied

## Problem

At f7a573d the fetcher computed the RTT to a peer with the harness's own formula, the mean of both RTTs to a router, and sized its
window by it. `bench` showed a median seek of 300 ms, and Chromium behind an independent shaper took over 1,100. This entry lists
the other agreements of that kind. They come from reading every network constant at 0ea4f1f; only those with a figure were measured.

## Now varied by a scenario

| Assumption | Where | Key that breaks it |
| --- | --- | --- |
| A peer is either direct or relay-only, and a few failed handshakes say which | `is_direct`, `Connectivity`, the two probe targets | `network.nat`. On `internet.toml`, f7a573d relayed 72 of 351 MB of repair, and repair p99 was 27 s against 5.6 (simulated) |
| A peer's RTT to its gateway tells its distance from a viewer | `Source::rtt_ms`, the ranking of caches | `regions`, `peer_rtt_ratio` |
| A handshake takes 3 round trips | The dialer's first estimate | A NAT that filters adds one, and `browser_costs` 35 ms |
| A probe's channel opens in 1.5 s | Reachability | `regions`: seven round trips at 280 ms take 2 s |
| The other router is within 25 ms of the gateway, and routers answer each other at once | Gateway choice, hedge margins of 20-100 ms | `regions` |
| A holder that is silent for 300 ms is suspect | The fetcher | `regions`; any `loss_ratio`, since SCTP's shortest timeout is 400 ms |
| Slow start never overruns the modem | The uplink measurement | Long RTTs: 2.8 of 10 Mbit/s at 200 ms (simulated). The fluid uplink had no buffer to overrun |
| A copy runs at 150 kB/s at least, and a reconstruction at 1 MB/s | Timeouts of orders | `loss_ratio`, a slow archive |
| Viewers have measured their downlink and prepared offers | The reader | `cold_start` |
| Viewers read two segments ahead | Demand tracking, the caches' load | `buffer_s` |
| Jitter is at most 10 ms | Repair's delay-based rate control | `jitter_ms` above 10 |
| Native peers connect over IPv6 | ICE | `ipv6_ratio`. They never did; the first test of the emulated NATs found that |

## Still satisfied by the harness

| Assumption | Reality |
| --- | --- |
| A link's rate is constant, and only this program uses it | Wi-Fi rates vary, and households have other traffic |
| Modems have a FIFO buffer of 50 ms | From fair queueing to 500 ms. Protocol tests can set `AccessLink::buffer_s` |
| Losses are independent | They come in bursts |
| Stores read at once | A disk seeks, and a bucket takes tens of milliseconds |
| A router's configured uplink is its true rate | An operator guesses it |
| Packet overheads are those of `LinkKind::estimate_wire_length`, which `sim` uses too | IPv6 and tunnels add to them |
| An answer has its reflexive address at once | A browser needs a STUN round trip for it, if the offerer's NAT filters |
| Addresses and NAT mappings outlive a prepared offer | Mappings expire, and addresses change |
| Timers are exact within 1 ms | Hidden pages are throttled |
| Initial placement in `sim` knows each tab's true uplink, and ignores NATs | Routers know only their measurements |
