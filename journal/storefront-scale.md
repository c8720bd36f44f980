# The storefront with 15,000 titles

## Problem

With posters of 1.9 MB the front page transferred 46 MB. No page or command had been timed on a full catalog.

## Posters

Scaling in the owner's client would need one implementation for ffmpeg and one for a canvas, and would not help stored posters. The storefront
therefore scales them, with the `image` crate, and keeps the original. A fixed quality bounds no length, so it lowers the quality and then the
width until a card fits 18 KB. A detailed picture ended at 256 pixels, for a card of about 210. Lossy WebP would do better, and needs a C library.

Scaling stored posters only on request made the first visit after an upgrade take 24 s. A background job now starts with the newest titles.

## Timings

One two-hour film of 64x36 pixels was uploaded and published. Its rows were then copied in SQL to 15,000 titles with random texts and
300,000 paid orders, so the routers' catalog had one title. The programs were unoptimized, and the load was about 100 on 32 cores. One run, in ms:

| Request | Time |
| --- | --- |
| A page of the list, at offsets 0 and 14,000 | 4 to 22 |
| Search | 65 to 149 |
| A title, its access, a viewer's rentals | 2 to 10 |
| The front page with all 48 posters of 1.4 MB: 786 KB | 1,120 |
| Studio's pages of the film | 80 to 170 |
| `grant`, `list`, `status`, `seek`, `rentals`, `voucher`, `publish --latest` | 32 to 161 |
| `edit`; `publish --poster` | 383 to 862; 995 |
| `download`; `upload`, which decodes every frame | 2,881; 33,624 |
| `statement` | 8,865 |

`statement` summed every month, and verified and decrypted each title to learn its owner. It now does neither, and took 2,427 ms.
In that second run, posters of 1.8 MB gave the same 786 KB.
