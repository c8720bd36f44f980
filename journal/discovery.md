# Filters, trailers and invitations to volunteer

## Problem

A catalog had only a search, a shared address showed no preview, and nothing led from a film to the volunteer page.

## Choices

These were compared by reasoning.

| Question | Choice, and what was rejected |
| --- | --- |
| Filters | One table of texts such as `genre:drama`. Counts beside each value would join all titles for each page load, so a value needs only one title that the catalog shows |
| Genres | A fixed list, which the pages can translate. Browsers name countries and languages |
| Collections | A name in each film's listing. A curator's own list would need a second kind of owner and of consent. Any member can therefore join any collection |
| Trailers | A free title that names its film. A track of the film would need its own keys, and a new revision for each change |
| Previews | Tags in the page's HTML. A browser's request for the player skips them, so that the first seek keeps its compressed page and waits for no query |
| Names on the dashboard | The router asks the storefront. A request from the page would have opened its policy to other origins, and it holds a token |

## The volunteer's figures

A tab knows no durations, so it divides bytes by 4 Mbit/s. The first version used all sent bytes, and a screenshot showed "0.2 minutes" delivered by a tab without a
pack: its speed test. The tab now saves its sent pack bytes, in the padding of its `usage` file.

A monthly limit alone would let a tab fill 5 GB for days and deliver nothing, so each choice also sets a disk limit. Its effect on repair has not been simulated.
