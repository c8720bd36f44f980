# A larger rendition changed the smaller ones

**Found by** an independent model-run test of the command line.

**Symptom.** Adding 480p to a title with 360p sent 8 chunks instead of 4.

**Cause.** All renditions were scaled from the largest one. The division of a long filter graph into spans also depended
on their number.

**Fix.** Packaging version 3 scales from the size of an encoded main track, and reserves a fixed length for a graph's
outputs.

**Cost.** A film with only small renditions is converted at up to 1080p first. The time was not measured.

**Test.** `added_rendition_leaves_the_smaller_ones_unchanged`.
