# Seeks to a hot scene waited for holders whose uplinks had slowed

**Found by** an independent model-run test of recent fixes, on real processes. It is a regression of c03e1cb.

**How it showed:** Three holders of a 6 Mbit/s film were measured on unlimited links, which then fell to 10 Mbit/s. Twelve
viewers sought to one scene beside twelve idle tabs. In two runs 43 of 48 seeks took over 2 s, with medians of 2.7 and 2.8 s.
At 50d96b4, 0 and 1 did. None did if the holders were measured at 10 Mbit/s.

**Cause:** A router bypassed its caches whenever the holders' recorded uplinks exceeded the lanes' rate, or the lanes needed
over 600 ms, although they would have been in time. So one outdated record made all viewers late.

**Fix:** The holders get a hot read only if the lanes would fail it. For a seek, that is a forecast over 1.4 s, the limit that
pushes already use. For playback, it is also a lane that is slower than its viewers' bitrates together. The forecast now
lets the fill overlap the cache's queue, and counts 90% of the router's uplink as payload.

The table counts simulated clusters with a late seek among twelve concurrent ones. Each column has 49 clusters: routers of 5 to
100 Mbit/s, with 4 or 12 caches of 1 to 50 Mbit/s.

| Rule | Holders of 100 Mbit/s | Holders of 10, recorded as 1,000 |
| --- | --- | --- |
| Lanes always | 18 | 36 |
| c03e1cb | 0 | 49 |
| No comparison of rates for seeks | 0 | 47 |
| That, and a limit of 1.4 s | 0 | 40 |
| That, and the overlap | 1 | 36 |
| **That, and the payload share** | 0 | 37 |

So the lanes alone are too slow in 36 of the remaining 37. In the other one, with a router of 10 Mbit/s, they would have taken 1.8 s,
and their forecast just exceeds the limit.

**Not adopted:** Without any comparison of rates for playback, `premiere-few-caches.toml` with one router of 20 Mbit/s and seven
tabs of 30 stalled for 1.34% instead of 0.18%, and with a forecast of each cache's playback queue for 0.93%. It now stalls for 0.01%.

**Cost** (simulated): Hot seeks beside fast holders and slow lanes take up to 1.7 s instead of 0.6 to 0.8 s. `internet.toml` is
unchanged. The mean stall of `premiere-few-caches.toml`, seeds 1 to 24, went from 0.05 to 0.08% with 15 tabs, and from 0.27 to 0.16% with 9.

**Test:** `hot_seeks_use_idle_caches_although_the_holders_were_measured_faster` (simulated) fails without the fix. On real
processes, two runs of the script had no late seek, with medians of 1.2 and 1.4 s. One run of the script behind c03e1cb had none either.
