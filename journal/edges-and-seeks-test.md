# An independent test of edges, the page's start and seeks

A tester who had written none of it followed `docs/viewer.md` and `docs/operator/edges.md` on `blindcast cluster --edges 2`
with 3 routers and 4 tabs, in Chromium and Firefox. The film had 100 s of 720p at 3 Mbit/s, its renditions of 480p and 360p, and each
frame's number as stripes. Each viewer had a network namespace behind `tun_link`. The machine's load was 70 to 150 on 32 cores, so the
times show only that nothing waited for a timeout. No wrong frame and no wrong byte was found.

## Found and fixed

| Finding | Fix |
| --- | --- |
| An edge with the certificate of another host started, joined and was listed as healthy, although no viewer could use it. Expiry was not checked either | It refuses to start, and names the file and the cause. The issuer is not checked, because viewers may trust other roots than the edge's machine |
| An edge with an unreachable `--router` logged only "starting the edge". The cause was in `/ready` alone | It logs the cause every 5 s |
| `edges token` accepted `HTTPS://…`, which the edge's test for `https:` takes for a URL without TLS | Range endpoints' URLs become lowercase |
| The manual's table and the help of `--relay-only` said that only routers see a relay-only viewer. Edges served it too | Both name edges. The page's own text was right |

## What held

- **No UDP before the choice.** An nftables counter in the viewer's namespace, which left out DNS and local discovery, stayed at 0 before
  the click, during relay-only playback and seeks, and on the next page with that choice saved. No `RTCPeerConnection` was created. After a change from
  direct back to relay-only, the counter had stopped within 1.5 s. A rental's page created none before its click.
- **The start**, from a static host: without `router_sites`, with a dead site, with one or three silent sites, with only silent routers in
  `router_sites`, and with malformed entries. The first frame was ready 0.7 to 2.0 s after the navigation.
- **Edges.** A paused edge left the list within 1 s, and returned. Revocation and expiry ended the process with their cause, also at a restart.
  With both edges paused or killed just before it, a relay-only seek was playing within 0.6 s. With only a silent URL and an untrusted certificate on offer, it took 0.7 s.
- **Scrubbing**, as six random positions in about half a second and then a target: the exact frame in all 32 trials, at 20 Mbit/s with 120 ms and
  2% loss, at 8 Mbit/s and at 1.5 Mbit/s. On the first two, playback showed 720p in its third second. A chosen quality applied from the first frame, and stayed.
- **The command line**, at 10 Mbit/s with 120 ms and 2% loss: `seek` and `play` gave the expected frames, and `download` the source's video packets, also after an interruption.

## Seen and left

- Firefox took 5 to 9 s to start when the silent routers had the IP address of the live ones, and 1.1 to 1.2 s when each had its own. It opens one WebSocket
  per address at a time, as RFC 6455 asks, so the race needs routers with different addresses.
- With 720p chosen on 1.5 Mbit/s, Chromium played the audio for at least 1.5 s under a frozen picture, which the player did not show as a stall.
- At 1.5 Mbit/s, the frame after a scrub took 1.1 to 3.2 s with "Auto". At 8 Mbit/s, one paused frame of four was still 360p after 2.5 s.
- That `download` of 39 MB took 76 s, which is 41% of the link's rate. An interruption after 25 s kept only 5 chunks.
- Not tested: the systemd unit, the dashboard's row, a premiere's seat, and the figures against a CDN on an idle machine.
