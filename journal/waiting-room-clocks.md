# The waiting room's clock and timers

A premiere did not start in a hidden tab of Chromium, and a device that slept over the start stayed 42 s behind. The
earlier tests could see neither, because Playwright keeps every page visible and its timers unthrottled.

## The clock

| Option | Result |
| --- | --- |
| An offset from `performance.now()`, and a repeated request after a suspension | Wrong until the storefront answers, which is when its load peaks and the network is just returning |
| An offset from `Date.now()` alone | Right after a suspension, but a change of the device's date would seek the film |
| `Date.now()`, with `performance.now()` to detect either event (chosen) | Joins without an answer. Drift is corrected only after one, because the page cannot tell the two events apart |

With the last, the bug's script ends at 53.2 s while the premiere is at 53.1 s. If both clocks stop, as in a paused virtual
machine, a key that arrives before the clock's start also makes the page ask.

## The timers

| Option | Result |
| --- | --- |
| The page's timers | In a hidden Chromium tab, chained timers run once a minute after 5 minutes, unless a data channel is open. Relay-only viewers have none |
| Breaking the chain with a message | Still up to 1 s late by Chromium's documentation, which skips the opening. Not built |
| The viewer's worker | It ends with its session, and its pending calls then never settle. Not built |
| A worker of one line (chosen) | Starts the film in Chromium and Firefox while the page's timers stand still |

Timers stop during a suspension, so a long wait reads the clock every second.

## Media in a hidden page

Chromium defers loading until the page has played something. The silent clip has its own element, because events of the
film's element take a device's lease and save positions. With it, the bug's script is at 14.9 s, 15.0 s after the start.

## The film's page

Polling the release's URL would be cheaper than the whole state, but caches keep its answer from the start on, and it
says nothing of seats and offers. The page therefore polls its state, and only while it is visible.
