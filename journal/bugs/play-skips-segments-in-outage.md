# `play` skips segments in an outage

A failed read was answered with 502, and ffmpeg's HLS demuxer then goes on with the next segment. The request now repeats
transient failures as `download` does. A refusal, such as a revocation, is still answered at once. A player that abandons
the request cancels it. Test: `playback_skips_no_segment_in_an_outage_of_the_routers`.
