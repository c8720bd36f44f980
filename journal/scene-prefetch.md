# Prefetching a premiere's scene

## Problem

A seek to a new scene of a title with a waiting audience makes the router send a `Prefetch` to every cache of the title. The router
remembered only the latest scene, so viewers that had run out of buffer and sought different segments repeated the broadcast at each
seek. That [started the collapse](baseline-premiere.md#repeated-prefetches-start-the-collapse) of every simulated premiere.

## Options

| Rule | Result |
| --- | --- |
| One scene per title | Ends the collapse, but a second scene and every other rendition would wait for fills on demand |
| Remember 16 scenes (the prototype) | Not built. A 17th segment makes the broadcasts repeat again, so the cost has no bound |
| Only a viewer's first seek starts a scene | Not built. A standby router takes every hedge for a first seek |
| **At most 8 scenes in 8 s, each once** | Chosen. One list gives both the history and the bound: one message per cache and second on average |

A scene beyond the limit is filled when its first viewer reads it. Caches whose lane has no unit of the segment get no message.
