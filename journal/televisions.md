# Connecting a TV

## Problem

A TV has no keyboard and no way to pay. It must get a viewer's rentals from a phone, and lose them again on request.

## Identity

| Option | Result |
| --- | --- |
| Pass the phone's token to the TV, as an embedded frame gets it | Not built. It could not be revoked without locking out the phone |
| Join the TV's cookie to the viewer, as "Keep your rentals" does | Not built. Opening `/tv` on a laptop would tie that browser's own rentals to the code |
| A new token for the TV, which is an alias of the viewer while it is connected | Chosen. Every route already resolves aliases, and disconnecting deletes one row |

An alias could make further aliases through a recovery link, and those would outlast the TV's. A TV's token is therefore
refused on either side of a merge, and cannot connect or list TVs.

## Codes

A code has 9 characters of Base32, or 45 bits, lasts 10 minutes and works once. nginx allows an address 1,000 requests a
second, so it hits a given code with a probability of 2e-8. A shorter code with a limit on failures would need a count
that all instances share, and a stranger could use up that limit. A guess gains little: it gives the TV the guesser's rentals.

The real risk is the other way: a link with a stranger's code. The phone therefore asks before it connects.

## Keys

Arrow keys move the focus to the nearest control by geometry, with one function for the list and the player. On the
picture, left and right skip and Enter pauses, as in other TV players.
