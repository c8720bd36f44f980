# After a suspension, the player repeated a premiere's opening

Found by an independent model-run test. A device that slept over the start, and got its network back late, jumped to
0:00 every 1.5 s and then stayed 42 s behind.

**Cause.** The storefront's time was an offset from `performance.now()`, which stops during a suspension. The one request
that corrected it was not repeated.

**Fix.** The offset is from `Date.now()`. When the two clocks diverge, the page asks for the time until it gets an answer.
Meanwhile it corrects no drift, and offers "Join the premiere". A waiting room that cannot get the key now names the cause.

**Cost.** None known.

**Test.** `waiting-room.test.js`, with an emulated suspension and an emulated change of the date.
