# Three media functions differed with ffmpeg 9

**Found by** a run of the media tests with ffmpeg 9.0.2.

**Symptom.** MP4 text that is not UTF-8 failed the upload, the chapters of an MKV download were up to 0.1 s late, and the note for TTML differed.

**Cause.** The code relied on the words of a decoder's error, on the Matroska muxer delaying all streams by the audio's lead, and on TTML being listed as data.

**Fix.** The samples themselves show whether they are UTF-8, the delay is explicit, and both listings get one note.

**Cost.** None.

**Test.** `decodes_an_mp4_text_track_that_is_not_utf8`, `starts_matroska_without_trimmed_sound_and_with_chapters_at_their_frames` and `names_every_stream_that_is_left_out`, with that ffmpeg on `PATH`. The tests of HDR need libzimg, which conda-forge's build lacks. With Debian's build of 9.0.2 they showed no fault of the packaging, but two of their own: ffmpeg 9 ignores `-color_trc` for their sources, and ffprobe 9 prints one more field.
