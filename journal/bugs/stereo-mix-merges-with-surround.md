# A stereo mix before a 5.1 mix was saved as a blend of both

**Found by** an independent model-run test of [a fix](matrix-stereo-pairs-are-silent.md).

**Symptom.** Of L R L R C LFE Ls Rs, the stereo pair and the last four channels were saved, so the dialogue played twice. L R L R was 7.7 dB too quiet.

**Cause.** Each speaker took the first channel with its label, and a stereo mix passed through a downmix from 5.1.

**Fix.** The saved mix is the longest run of channels that repeats no speaker. Splitting at each repeated label fails for L R C L R Ls Rs LFE. A stereo mix is routed to stereo directly.

**Cost.** None.

**Test.** `routes_the_channels_of_one_mix`.
