# Calibrating the harness against the kernel and Chromium

## Problem

Routers now carry the start of every seek over TCP, so the figures of `bench` and `sim` rest on their TCP model. Its BBR had only a
window, and had never been compared with Linux.

## One connection

A client requests bursts over kernel TCP, through a packet shaper that shares no code with the harness and has a 50 ms queue. The same
requests were replayed through `Flow`, packet by packet as in `bench`. Cells are median ms from the request to an eighth, half and all
of the burst: 9 kernel runs (40 with loss) and 31 of each model.

| Path (Mbit/s, RTT, loss) and burst | Linux | Window only | Chosen |
| --- | --- | --- | --- |
| BBR, 200, 30 ms; first 100 KB | 36, 82, 111 | 30, 61, 92 | 38, 81, 112 |
| BBR, 200, 30 ms; first 1 MB | 123, 186, 228 | 120, 183, 220 | 122, 180, 209 |
| BBR, 50, 120 ms; second 1 MB | 143, 204, 395 | 140, 393, 541 | 140, 202, 457 |
| BBR, 1,000, 150 ms; second 500 KB | 164, 203, 256 | 150, 152, 300 | 162, 198, 250 |
| BBR, 20, 60 ms, 0.3%; second 1 MB | 118, 326, 490 | 182, 318, 502 | 111, 267, 475 |
| BBR, 50, 45 ms, 2%; first 1 MB | 230, 412, 526 | 188, 331, 404 | 208, 369, 478 |
| CUBIC, 30, 30 ms; 200 KB after 3 idle seconds | 68, 112, 159 | 63, 106, 148 | 63, 106, 148 |
| The same with 2% loss | 74, 253, 500 | 63, 184, 370 | 63, 186, 401 |
| The same at 5, 60 ms, 0.3% | 145, 293, 475 | 139, 341, 631 | 139, 343, 643 |

The window alone erred in both directions. It flattered a lightly used connection, which Linux paces from its small initial window. And
it lost the rate sample of a burst's last round, so a warm connection was too slow. The model now has pacing, Linux's rate samples,
packet conservation and PROBE_RTT. That last part follows the algorithm's description and [router-sockets.md](router-sockets.md); no row
above exercises it. CUBIC is still about a quarter too fast at 2% loss, and a third too slow where slow start overflows a 5 Mbit/s link.

`bench` also sent one direction of each connection between routers with CUBIC. Both use BBR.

## Whole seeks

Chromium played a 4 Mbit/s film behind the same shaper, from 24 native tabs whose sockets were locked to CUBIC, as a browser's are.
Its playable time is computed from its Media Source appends. It made only 18 seeks per link, on a busy machine, at a5cbf8a. The
harness ran `scenarios/calibration.toml`. Cells are p50 / p90 of the whole segment, then the playable p50, in ms.

| | 200 Mbit/s, 30 ms | 50 Mbit/s, 45 ms | 20 Mbit/s, 60 ms, 0.3% |
| --- | --- | --- | --- |
| Chromium | 271 / 354, 197 | 393 / 580, 245 | 668 / 964, 414 |
| `bench`, new model, Poisson seeks | 281 / 364, 171 | 360 / 477, 216 | 703 / 1,049, 378 |
| `sim`, old model | 234 / 278, 154 | 398 / 480, 196 | 979 / 1,421, 532 |
| `sim`, new model | 243 / 284, 156 | 424 / 521, 199 | 978 / 1,952, 519 |
| And evenly spaced seeks | 245 / 279, 151 | 437 / 539, 198 | 938 / 1,148, 478 |
| And a shorter delay after a drop, with a later fetcher | 222 / 272, 151 | 335 / 426, 197 | 729 / 948, 359 |

I expected the BBR model to explain the gap at 20 Mbit/s, and it explained none of it. Poisson seeks overlap, and the harness's viewer
cancels none of them, which made the tail. The median came from the simulator's downlink: a frame that found the queue full was delayed
by a round trip and twice the overfull queue. Linux delivers it about one round trip and one full buffer after the drop.

`bench` is within 15% of Chromium except at p90 on the second link, where it is 18% low. `sim` charges no CPU time, and is up to 25% below
`bench` on the fastest link.

```sh
blindcast bench scenarios/calibration.toml --set links.1.downlink_mbit_s=20 --set links.1.uplink_mbit_s=5 \
  --set links.1.rtt_ms=60 --set links.1.loss_ratio=0.003    # and the same with sim
```
