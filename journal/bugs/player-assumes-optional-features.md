# The player assumed optional browser features

**Found by** an independent model-run test of playback.

**How it showed:** Without `requestVideoFrameCallback` nothing played.

**Cause:** The player called it, the Fullscreen API and WebRTC without a check.

**Fix:** `support.ts` detects them. Without frame callbacks the player measures no seek and rewrites no preroll, and
without WebRTC it asks for no peers.

**Test:** `player-resilience: a browser without frame callbacks, full screen and WebRTC plays and seeks`.
