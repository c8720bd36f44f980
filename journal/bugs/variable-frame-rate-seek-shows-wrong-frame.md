# A seek in a film with a variable frame rate showed another frame

Found by an independent model-run test of the player.

**Symptom.** With B-frames and held pictures, a seek showed a frame up to 0.9 s away.

**Cause.** A stored duration is the interval to the next decode time. Media Source presents a frame for that duration,
so with reordering a hold belonged to another frame.

**Fix.** The fragment writer gives each frame the interval to the next presentation time, and derives decode times from
those. A segment whose durations already agree is written unchanged.

**Cost.** One sort of each segment's sample times.

**Test.** `web/tests/exact-seek.test.js`.
