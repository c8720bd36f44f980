# A master with two Lt/Rt pairs was saved silent

**Found by** an independent model-run test of the fix.

**Symptom.** `upload` of PCM with the labels Lt Rt Lt Rt exited with 0, and every saved sample was 0.

**Cause.** The routing of [film order](film-order-surround-is-misrouted.md) dropped every Lt/Rt channel as a downmix, even without another mix. It also summed channels with one label.

**Fix.** A speaker gets its Lt or Rt channel unless it has another, and only the first channel of each label counts. The note names the channels that are left out.

**Cost.** A second mix in a stream whose labels are out of order is not saved.

**Test.** `routes_the_channels_of_one_mix`.
