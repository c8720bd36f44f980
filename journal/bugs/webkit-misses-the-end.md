# WebKitGTK missed the end of a one-chapter link

**Found by** an intermittent failure of `engines.test.js` with `TEST_ENGINES=WebKit`.

**How it showed:** After a seek to the last second, "Watch again" did not appear in 4 of 25 runs on a machine without an
audio device. With a PulseAudio null sink it appeared in all 23 runs that completed their seek.

**Cause:** Without a device, WebKitGTK's position runs ahead to the end of the audio, 80.021 s, during the seek. The
video ends at 80.04 s. The element then stayed there, playing and not ended. Delaying `endOfStream` until the seek had
completed did not help.

**Fix:** If a complete stream is playing within 50 ms of its end, and its time has not moved for 200 ms, the player
seeks to the end.

That rule first excluded an element whose `ended` is true. Under load, WebKitGTK set it in 2 of about 200 runs, but neither paused nor
fired the event. A seek to the end resolved both, so the rule now covers that state. It did not occur in 210 further runs.

**Remaining:** Without a device, WebKitGTK's position can run up to 1.4 s ahead during a seek, so it skips those frames, and the
test of a burst of seeks timed out in 8 of 50 runs under load. In 2 of about 400 runs it restarted the chapter. The one trace that was
read shows a seek to 0 without a call from the page, which the player cannot tell from a media key. Once it paused by itself 19 ms before the end.

**Cost:** None.

**Test:** `controls.test.js`: "playback that stops just before its end offers to watch it again", which stops Chromium
there with a playback rate of 0. "playback that is at its end without an ended event offers to watch it again" also overrides `ended`.
