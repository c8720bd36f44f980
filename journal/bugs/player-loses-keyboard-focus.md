# The keyboard lost its position in the player

**Found by** an independent model-run test of playback.

**How it showed:** The focus fell to the page after most actions, and arrow keys could not pass a locked subtitle track.

**Cause:** Buttons were hidden or replaced while they had the focus. A closed menu fires `change` for each arrow key,
which opened the offers and reset the menu.

**Fix:** After each render, the player takes the focus from a hidden or removed element. A locked track that a key
reaches waits for Enter.

**Test:** `player-resilience: the keyboard passes a locked subtitle track, and its focus stays in the player`.
