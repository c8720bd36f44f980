# A payment did not unlock the embedded player

Found by an independent model-run test. "Watch now" in the tab to which Stripe returns left the frame locked.

**Cause.** Only the window that the frame opens can pass it the viewer's token, and the payment runs in a third tab.

**Fix.** That tab tells the window of the click through a `BroadcastChannel`. Paying in the window itself was rejected,
because a payment page's opener policy would cut it off from the frame.

**Cost.** None. A viewer who has closed the window chooses "See offers" in the frame again.

**Test.** `embedding.test.js`.
