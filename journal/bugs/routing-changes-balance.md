# Routed 6.1 and 7.1 masters lost their balance

**Found by** an independent model-run test of a fix that was never released.

**Symptom.** Speakers with two channels were 6 dB below the others.

**Cause.** `pan` normalized each output by itself.

**Fix.** All channels get the gain that the fullest speaker needs.

**Cost.** Such a mix is 6 dB quieter as a whole.

**Test.** `routed_channels_keep_their_balance`.
