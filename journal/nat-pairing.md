# Measuring NATs

## Problem

A quarter of the pairs in `internet.toml` cannot connect, and a viewer found that out only by a failed handshake. A viewer behind
a symmetric NAT also failed its first probes, concluded that it had no UDP, and used the relay for everything.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Mapping | A second STUN port on one router | Works with one router, but needs another firewall rule |
| | The STUN servers of two routers | Chosen. Every description then shows it, in all three drivers |
| Filtering | STUN's CHANGE-REQUEST (RFC 5780) | A page cannot send it |
| | Learning from symmetric peers' successes | Each lesson costs a viewer a handshake |
| | A channel whose offerer discards the answer's candidates | Chosen. It costs one handshake per peer, and [four](bugs/open-nat-shown-as-restricted.md) for a volunteer's page behind a filter |

The test takes a NAT that filters by address but not by port for a restricted one, which loses some possible pairs and causes no
failure. A native node has one socket, so its filter may be open from an earlier channel; the target must be a new peer. My first
version also required a target with a known public address, and so never ran against tabs on a private network.

Replacing all prepared offers at each new session would be simpler than comparing addresses. But when a router fails, thousands of
viewers would do that in the middle of their seeks.

## Results

`sim scenarios/internet.toml`, one run each. The second also has BBR on routers and the download window of
[household-yield.md](household-yield.md), so it does not isolate the pairing.

| | Cold p50 / p99, ms | Premiere | Unconnected premiere | Stalled | Routers' share |
| --- | --- | --- | --- | --- | --- |
| Before | 575 / 1,125 | 773 / 1,593 | 913 / 3,957 | 4.26% | 12.9% |
| After | 557 / 895 | 620 / 865 | 814 / 2,081 | 0.69% | 9.5% |

`web/tests/nat-kinds.test.js` checks that Chromium classifies the kernel's NATs of all three kinds.

## What real browsers showed

- With routers on `[::]` and a name that has both records, no page learned any public address. The STUN server answered from its route's
  source address, which on a host with several addresses is not the one that the page had used, so the NAT dropped the answer.
  It now answers from the request's destination. Every earlier test had bound one address.
- After its public address changed, a viewer needed 18 s to return to data channels. Its offers were replaced, but its open channels
  stayed in use until ICE gave up. Closing them too took that to 2.3 s, of which the test's playback is 2 s. One run each, on a busy machine.

`npm run benchmark:nat` runs 21 hidden volunteers and 9 viewers, each a Chromium behind its own link and kernel NAT. With short titles on
a saturated machine, the pairs connected as the harness assumes:

| Pair | Attempts | Connected |
| --- | --- | --- |
| Open with open, restricted or symmetric | 154 | 154 |
| Both restricted | 15 | 15 |
| Symmetric with restricted or symmetric | 15 | 0 |

Only 16 volunteers showed their true kind at the end of that run; the other results were not recorded. All 21 did in a run of the whole
scenario on 8 cores. Its 76 seeks took 520 ms at p50 and 743 at p90, against 356 and 465 in `bench`, which misses the goal of 25%.
The router's first reply already took 67 ms instead of 42, which suggests a shortage of CPU. The routers were debug builds, and that `bench`
had the unpaced BBR model and an earlier fetcher, so the comparison must be repeated on an idle machine.

## Gathering ends when a channel connects

Chromium stops gathering candidates once ICE has connected. Between pages on one LAN that took 5 to 35 ms, and sometimes preceded the IPv6
address or the second IPv4 mapping. A tab whose only channels are of that kind had an incomplete profile. An unanswered offer beside the first channel
of each session [now avoids that](bugs/lan-page-misses-its-addresses.md).
