# A master with dual mono lost its second channel

**Found by** an independent model-run test of [a fix](declared-channel-order-is-ignored.md) that was never released.

**Symptom.** Two PCM channels labeled C C, L L or L Discrete were saved as the first alone, without a note.

**Cause.** Routing now covered two channels, and took a single channel for a whole mix.

**Fix.** Channels are routed only if their main mix has a left and a right speaker.

**Cost.** None.

**Test.** `routes_the_channels_of_one_mix`.
