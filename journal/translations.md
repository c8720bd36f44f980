# Translating the pages

## Problem

The pages were in English only. The player's time to its first frame must not grow.

## Options

| Option | Result |
| --- | --- |
| A parser in the page, as `intl-messageformat` and Fluent have | Not built. English viewers would load it too |
| All languages in `main.js` | Not built. Each language has about 7 kB with Brotli, and `main.js` had 17 kB |
| ICU messages that the build compiles, with one module for each language | Chosen |

An English page loads nothing more. It has only the compiled messages with placeholders. The player's inline script
preloads another language's module, so that it arrives beside the WebAssembly module and not after `main.js`.

The English text is the key. The HTML and the code stay readable, the storefront's constant errors are translated without
error codes, and a missing translation falls back to English. The cost is that a changed English text needs new keys.

Labels such as "French (Forced)" are stored in English in each title. The page translates their language names with
`Intl.DisplayNames`, so stored films need no change.
