# repair-starves-seeks-after-slowdown

**Found by** an independent model-run test of seeks.

**Symptom.** After a holder's uplink fell from 100 to 10 Mbit/s, seeks beside repair took up to 3.2 s instead of 1.2 s.

**Cause.** Repair's limit had a floor of 15% of the estimated capacity, which exceeded the link. The estimate fell only
while the limit was reached, so never, and the queue formed in the modem, where priorities do not apply.

**Fix.** If a queue stands while repair is served below that floor, the floor is applied to the delivered rate for up to
3 s. If the queue then drains, it was the holder's own, and the delivered rate becomes the capacity. Lowering the
capacity without this probe would cripple a holder that serves a slow reader beside a household's upload.

The first version kept the old congestion rate, so that a false result would recover quickly. In the fluid model it then
sent 103% of the link into a full queue.

The downlink's controller shares the floor, but it sets a window, which bounds its own queue.

**Test.** `lowers_the_estimate_of_an_uplink_that_has_become_slower`, in the fluid model. In one run of the script, six
seeks beside repair took 1,131 to 1,277 ms, and one without repair 1,233 ms.

**Cost.** Beside a household's upload, a repair copy to a slow reader runs at 15% of its rate for 3 of every 10 s.
