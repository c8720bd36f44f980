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

## Timings

One published title was copied in SQL to 20,000, each with about six filters, beside a million ended rentals without orders. The programs were optimized without LTO, on four
pinned cores of a machine with a load average near 90. Each figure is the median and the maximum of nine requests in one run, in ms. Commands include their own start.

| Request | SQLite | PostgreSQL |
| --- | --- | --- |
| The filters' values | 13, 17 | 36, 68 |
| The catalog at offset 19,000 | 36, 51 | 18, 48 |
| A filter that half of the titles match, at offset 9,000 | 29, 39 | 23, 29 |
| Four filters | 9, 9 | 6, 8 |
| A search that every title matches | 127, 132 | 46, 54 |
| The page of a pass with 100 films | 5, 5 | 4, 5 |
| `pass list` with nine such passes | 31, 37 | 38, 43 |
| `audience` with 200 screeners and 1,000 days | 68, 86 | 74, 82 |
| `rentals`, which prints 10,000 | 212, 243 | 237, 306 |

`rentals` missed the target of 200 ms until [a change of the allocator](storefront-round-trips.md). Without pinned cores, in an earlier run on SQLite, the search took 247 ms and `rentals` 354. Earnings and the
statement were not measured. With 30,000 addresses, the query of the receipts' job took 130 to 191 ms in SQLite, and it runs every 3 s.
