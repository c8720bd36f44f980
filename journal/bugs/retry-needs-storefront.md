# "Try again" needed the storefront

**Found by** an independent model-run test of playback.

**How it showed:** While the storefront was down, "Try again" left the player dead, although its link was valid and the
routers were up.

**Cause:** A new session fetched `config.json` and the module again, and waited for the storefront's pending requests.

**Fix:** The page keeps the compiled module, and opens the link that it has. It uses the previous router URLs if
`config.json` fails or takes 3 s. Always using the previous URLs, the first attempt, would miss routers that have moved,
and failed both tests of a later wire version.

**Test:** `player-resilience: Try again plays while the storefront does not answer`.
