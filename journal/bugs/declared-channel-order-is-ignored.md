# A declared channel order was ignored if a label or the tag was unknown

**Found by** an independent model-run test of [a fix](film-order-surround-is-misrouted.md).

**Symptom.** Film-order PCM with unused or narration channels, or with a 7.1, 6.1 or three-channel tag, had its dialogue on one side.

**Cause.** One label without a speaker discarded all labels, and only 13 layout tags were known.

**Fix.** Channels without a speaker are left out and named. The table has Core Audio's layouts from 108 to 189 with three to nine loudspeakers, except the cube. A rear center goes to both surrounds, and stereo follows its labels too. For another tag the note names the layout that ffmpeg assumes.

**Cost.** None.

**Test.** `routes_each_channel_of_a_quicktime_master_to_its_declared_speaker` and `routes_the_channels_of_one_mix`.
