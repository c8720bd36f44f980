# Truncated MPEG-TS and DV files were sold as shorter films

**Found by** an independent model-run test.

**Symptom.** Films of 20 s and 6 s were on sale with 10 s and 3 s, without a note.

**Cause.** These formats declare no length, and nothing checked their last packet.

**Fix.** MPEG-TS, M2TS, MPEG-PS and DV must end with a whole packet or frame. A cut exactly between two leaves a valid file, which no check can tell from a shorter film.

**Cost.** A complete recording that stops within a packet needs a remux. Repairs of earlier versions accept it.

**Test.** `refuses_a_stream_format_that_ends_within_a_packet`.
