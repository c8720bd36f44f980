# Territories and devices

## Problem

Distributors hold rights by country, and one rental's link or receipt could serve any number of households. These options were compared by reasoning.

## Territories

The list belongs to the listing, because rights are for a film and not for its chapters. It is checked at the purchase only: a rental must keep playing on a
journey, and a check at playback would turn a wrong entry of the database into a refund. An address without a country is refused.

## Devices

| Option | Outcome |
| --- | --- |
| Routers count the sessions of a rental | Cannot be bypassed, but adds shared state to the path of every seek |
| Every player renews a lease in the storefront | 500 writes a second for 30,000 viewers |
| **Only viewers with more tokens than the limit take leases** | Most viewers cost one more read for each link, and no write |

A device is a token, so a copied cookie or a saved link is not counted. Players that started before the viewer had that many tokens hold no lease until their
next request for a link. The limit deters the sharing of a receipt, and is no DRM.

The test's database has one node and was written by hand. No real GeoLite2 file has been tried.
