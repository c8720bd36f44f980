# mpv started with another audio track than the default one

**Found by** a model-run review of the media code, and reproduced on the release programs.

**How it showed:** At the `dash_url` of `play`, mpv 0.35 played the audio track with the highest bit rate.

**Cause:** Every track's header had the flag `track_enabled`, which ffmpeg reads as "default". Among several defaults,
mpv chooses by bit rate and ffmpeg by channel count.

**Fix:** Over DASH, only the first granted audio track has the flag. mpv and VLC 3 then start with it, and still select
the others by language. Downloads keep the flag on every track: both players start with the first one there, and VLC
ignores its language preference for a disabled MP4 track.

**Cost:** None.

**Test:** `viewing::only_the_first_granted_audio_track_is_a_default_at_the_dash_url`.
