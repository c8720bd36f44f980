# The SDR renditions of an HDR film flashed at each span

**Found by** an independent model-run test.

**Symptom.** In a constant gray, the first frame of each span had luma 171, and the others 186.

**Cause.** `tonemap` took its peak from each frame, and ffmpeg gives a container's levels only to a process's first packet.

**Fix.** The peak is read once, and passed to the filter.

**Cost.** Packaging version 6, and two more runs of ffprobe for an HDR film.

**Test.** `tone_mapping_has_one_peak_for_all_frames`.
