# A rendition of the main track's size hid the main track

**Found by** an independent model-run test of the player.

**How it showed:** A source of up to 240p gets a rendition of its own size and a lower bit rate. Automatic quality played that one on an unlimited link.

**Cause:** Renditions were ordered by their pixels alone, and the later track won a tie.

**Fix:** The bit rate breaks the tie.

**Test:** `playback::tests::adaptation::higher_bit_rate_ranks_above_a_rendition_of_the_same_size`.
