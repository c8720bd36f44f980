# Embedding the player

## Problem

Other sites must be able to show a film with third-party cookies blocked. They must read no key, and must not be able to
trick a viewer into paying.

## Identity in a frame

| Option | Result |
| --- | --- |
| A partitioned cookie, or the Storage Access API | Not built. The first is another viewer than the storefront's, and the second prompts and differs between browsers |
| The storefront's window passes the frame a link | Not built. The frame could not renew it, or wait for a premiere |
| The frame sends a viewer's token in a header | Chosen. The server treats it as the cookie, so every route works, and the database is unchanged |

A frame makes up its own token, which is enough to claim a free film. For anything else it opens the title's page in a
window, where the address bar is visible and no site can cover a button. "Watch now" there posts the storefront's token to
the opener, with the storefront's origin as the only target. A response to a header sets no cookie, because a frame on
the same site would otherwise replace the viewer's own.

The player's page has `frame-ancestors` only with `&embed`, so ordinary page loads need no database. A title's page is
never framed.

A site with `Cross-Origin-Opener-Policy: same-origin` cuts the window off from the frame. The film then plays in the window.
