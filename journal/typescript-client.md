# A second client, and keeping it equal to the first

## Size

The limit is 25 KB gzipped. Hand-written MessagePack, DEFLATE and SHAKE would be smaller, but three maintained libraries fit: 22.7 KB
in all. The platform's `DecompressionStream` cannot take a preset dictionary, and WebCrypto has no SHAKE.

## Conformance

The vectors hold inputs and Python's results. The Python test evaluates the committed inputs instead of regenerating them, since
another zlib may compress differently. The TypeScript model was written from `docs/contributor/model.md` and the Python source, and matched on its
first run; one later change of features and one of the group layout were each ported against the vectors.

## Event to new order at 4x CPU throttling

900 items and 80 events, 1,000 events at 16 ms intervals; the target is 10 ms.

| Scorer | Work for one order | Median | p99 | Maximum |
|---|---|--:|--:|--:|
| Each event's kernels cached as rows over the candidates; only the newest is computed | 330,000 multiply-adds over 2.6 MB | 7.3 ms | 14.3 ms | 20.6 ms |
| **Events summed into one table or vector for each kernel, then one pass over the candidates** | 75,000 over 0.2 MB | 1.6 ms | 3.9 ms | 5.4 ms |

The wrong guess was that caching the expensive dot products would be enough; summing the cached rows was itself the cost. The second
design has no cache to invalidate. Training gets its features by calling the same scorer with unit weights, so they have one
definition, and takes about as long as before (105 against 140 ms).

## Images

Prefetching in server order hides behaviour only if display never fetches. The storefront first kept each loaded `<img>` and inserted that
same element into its tile. The browser test, whose images are `no-store`, saw Chromium request 20 of them again, as their tiles
appeared. Tiles now draw the loaded image on a canvas, and the test sees no request.

## Two tabs

Two tabs on one IndexedDB would each spend the daily budget and overwrite the other's queue. Sharing one device between tabs needs a
shared worker, which makes the event path asynchronous. A Web Lock admits one tab and gives the other a clear error.
