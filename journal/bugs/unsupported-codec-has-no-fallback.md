# A film did not play without its main track's decoder

**Found by** an independent model-run test of playback.

**How it showed:** Firefox without AV1 did not play a film with an AV1 main track and H.264 renditions.

**Cause:** The page created its `SourceBuffer` with the first video track's type, and the choice of a rendition knew
nothing about decoders.

**Fix:** The page asks `isTypeSupported` for each track, and passes the others as `TrackSelection::undecodable`. They
are neither read nor listed in a menu. If no video or no audio track remains, the error names the codec.

**Test:** `undecodable_rendition_is_not_read_even_if_it_is_selected`, and two tests in `player-resilience`.
