# The storefront's photos and dwells

## Photos without CORS headers

A page cannot read such a photo. Version 0.2.0 kept it in memory and charged 64 KB for it at every page load, so a few loads spent
the day's 50 MB.

| Option | Result |
|---|---|
| Store the opaque response | Not built. Its size and status are unknown, and browsers pad it by megabytes of quota, which the device's storage shares. |
| Rely on the HTTP cache, and charge once | Not built. That cache evicts by use, and a page cannot tell a hit from a download, so the budget would not hold. |
| **Relay it through the shop's server** | The photo is stored once and shown offline. The relay serves only the catalog's URLs, within the limits of a build of previews. |

## Where a shopper looks

The tracker kept the pointed tile, and a scroll cleared it. It now keeps the pointer's position, and derives the tile from that.

A touch screen has no such signal. Crediting every visible tile would spread one dwell over six categories, so the tracker still
guesses one row. The guess now moves from the top to the middle during the first half screen of scrolling, because the first row can
never reach the middle. Further down, each row above it gets half of the time, unless over a fifth of it has left the screen, or in a React
Native list half. A stop of 4 s then has a strength of 0.2 there, which is enough for retrieval, and 0.5 in the middle. The full time was
rejected, because skipped sneakers just above a jacket would count as much as the jacket. No eye-tracking data supports the factor.
