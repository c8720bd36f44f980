# One media error ended playback

**Found by** an independent model-run test of playback.

**How it showed:** After one failure of the audio output, the player said that it could not decode the scene. Play and
seek had no effect.

**Cause:** A failed video element needs a new Media Source, but the player kept its stream. It also took the element's
own pause for the viewer's.

**Fix:** A media error replaces the stream at the same position, after 0, 1 and 3 s. The fourth error within 5 s of film
is shown. The count follows the position and not the clock, so that a scene that cannot be decoded is not retried
forever. A play, a seek or a change of track replaces any failed stream.

**Test:** Two tests in `player-resilience`. Their first version appended arbitrary bytes, which Chromium took for the
start of a long box, and their second counted `error` events, which do not fire if a throwing append has already
replaced the stream.
