# 5.1 sound in film order played its dialogue on the right

**Found by** an independent model-run test.

**Symptom.** Five of six speakers of a QuickTime master were wrong, and one channel was lost to the low-pass of the LFE.

**Cause.** ffmpeg 5.1 keeps only the set of speakers that the `chan` box declares. Only Studio read their order.

**Fix.** The command line reads the same box for PCM of three or more channels, also in `--audio`, and routes each channel by its index. `pan` alone was right only with ffmpeg 5: 7.1 refused the layout, and 9.0 reordered it twice, so `channelmap` first removes the declared order.

**Cost.** Packaging version 6. The repair of such a dub tries the rules of up to three versions.

**Test.** `routes_each_channel_of_a_quicktime_master_to_its_declared_speaker`.
