# Free subtitles

## Problem

A free subtitle track was an offer that the viewer had to claim, with an expiry of its own. It was
[lost at `unpublish`](bugs/unpublish-takes-free-subtitles.md), and [new tracks stayed hidden](bugs/new-subtitles-stay-hidden.md).
The options below were compared by reasoning, not by measurement.

## Which rental includes which track

| Option | Outcome |
| --- | --- |
| Claim each free track automatically at a purchase | Rows with their own expiries and revocations, and nothing for existing rentals or later tracks |
| Include what the listing has free now | A later price takes away what was advertised |
| Copy the free tracks into each rental | Each publication rewrites all running rentals and orders |
| **Include what is free now, or was free after the rental was ordered** | One row for each track, with a sequence number of the last listing in which it was free |

That row first had a time, so a price that was set while the clock was ahead, or in the second of a rental, gave the track away.

Existing rentals gain their subtitles without a migration. A claim of a free track still succeeds, and does nothing. A rental does not move
to a revision that lacks one of its tracks, unless its own revision no longer plays. The loss of an included track is not compensated,
because the film still plays.

## New tracks

| Option | Outcome |
| --- | --- |
| Always free | Gives away a track of an owner who sells the others |
| Refuse until the owner names a price | One more step in the common case, in which all are free |
| **The last `subtitles=` value; without one, the highest price of the other tracks, or free** | Needs one stored field, and covers listings of earlier releases |

A track is new if no earlier revision on sale had it. Comparing with only the previous one made a priced track free after one revision
without it, and a new currency did the same to a `subtitles=` price. The listing therefore keeps the prices of absent tracks. A track without an offer in an existing listing therefore stays hidden, because an
upgrade cannot tell whether that was intended. `publish` names it.
