# Audience reports

## Problem

Owners could not see whether a film or a screener was watched. Routers see reads, but a read is not a viewing, and they must stay blind. These options were compared by reasoning.

| Question | Choice, and what was rejected |
| --- | --- |
| What the storefront stores | Counters by title, screener and twentieth. A row for each viewer would prevent double counts, but it is a viewing history. The browser remembers what it has reported instead |
| Writes | Each instance adds reports up in memory and saves every 5 s. A write for each report would be about 170 a second for 30,000 viewers, which is all that SQLite's flushes allow |
| When players report | Every 2 to 4 minutes, up to 20 s after a pause, and when the page is hidden. Never at the start, when a premiere's storefront is busiest |
| Who may report a screener | Whoever has its ticket, which has no key. Registration by the owner would miss the links that exist, and the storefront could not check membership for an unpublished title |

For a title that it does not know, the storefront opens the ticket at the routers once, and stores the owner. Anyone can sign a ticket, so it does that at most once a second.
The owner's tickets are opened again, in a queue of their own, when their answer is over 5 s old.

## Limits

- A renter or a screener's recipient can inflate the totals with repeated requests, or block the reports. No money depends on them.
- While the routers do not answer, a screener's report counts unless they have refused its ticket before ([bug](bugs/audience-can-be-forged.md)).
- A crash or a stop of an instance loses up to 5 s of reports. So does a report that gets no answer, because a repetition could count twice.
- `play`, `download` and pages that other origins serve report nothing.
