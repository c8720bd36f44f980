# A premiere did not start in a background tab

Found by an independent model-run test. In Chromium, a seated viewer who waited in another tab heard nothing, and came
back to "Playback stopped".

**Cause.** Chromium loads no media in a hidden page that has never played any (`DeferMediaLoad`). The wait for the key
also used the page's timers, which a hidden page may run only once a minute.

**Fix.** "Take your seat" plays a quarter second of silence. The waiting room takes its timers from a worker, and holds a
Web Lock against freezing. [The design](../waiting-room-clocks.md) has the options.

**Cost.** One more worker in a waiting room.

**Test.** `waiting-room.test.js`, in hidden tabs of Chromium and Firefox whose timers are made to stand still. No test
freezes a page.
