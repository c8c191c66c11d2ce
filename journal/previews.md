# Previews

## Problem

A request for a photo on display reveals what the device chose, so photos are prefetched. At 20 KB each, a metered budget of
2 MB a day buys 100 photos, and a library has over 22,000 items. Half of a first session's tiles were grey.

## Design

| Question | Choice | Why not the others |
|---|---|---|
| Encoding | WebP of 96 pixels, shrunk until it fits 600 bytes | A prototype found a ThumbHash unrecognizable. Stripping the container saves 4% |
| Key | The CRC-32 of the image's URL | Both SDKs already store it for each row. Slots are reassigned, and item numbers would miss a changed image. The build leaves out URLs that collide |
| Order | The library's slots | The first 1,024 already have four items of each category |
| Changes | A pack stays while 3/4 of it is in use, and new previews get new packs | Packs by slot range would all change daily, and every device would download them again |
| Storage | A second storage | In the first, 16 MB would delay the first tile and could displace the library |
| Budget | 7/8 of the existing image budget | A budget of their own would double the default use of metered data |
| Who downloads | The SDK | Through `get_prefetch_urls`, an app of 0.2.0 would treat a pack as an image |

## The bonus

The first measurement (`python -m benchmarks.pictures`, Myntra, three devices for each SDK, 504 bytes a preview) gave 99.9% with
the photos' score bonus of 0.25. It was misleading: the library then grew by a few blocks a minute, so it held little that lacked a
preview. Once packs filled the library within seconds, the same code gave 66% and 70% in a first session, and 89% and 91% after a week.

Hit rate `with_picture` on REES46's validation sessions, seed 0, 8,000 targets. `returning_device` is 0.2026.

| Bonus | 0.25 | 1.5 | **3** | 6 |
|---|--:|--:|--:|--:|
| `with_picture` | 0.1537 | 0.1593 | 0.1600 | 0.1600 |

With 3, a first session has 97.2% (Python) and 98.7% (TypeScript), and a week 99.5% and 99.8%. In the 12 tiles after interest in a rare
category, those are 95.4%, 98.1%, **96.7%** and 98.9%. The bold figure, of 180 tiles, misses the target of 98%: that library has 38,670 items,
and a week brings 23,000 previews.

A later [order of the library](realistic-hit-rate.md#the-library) moves small brands and categories forward, and so their previews too. Three runs on the final code
had a picture on every tile after a week, rare categories included, and on 97.2% to 99.7% in a first session.

A device with only photos keeps 0.25, because a large bonus would show the same hundred items whatever the shopper does.

## Limits

All regions share one set of packs. An item that was added after the last build has no preview, so it ranks lower until the next
build, unless a slate brings its photo. The benchmark's photos are drawn, and its network is loopback.

## Photos of related items

A review suspected that `useRelatedItems` reveals a tap. By its source, it requests the photos of all items that the product page
passes, when that page opens, whatever the device holds or ranks. The image host thus learns of the visit, as the shop's server does
from the page's request, and nothing about the feed. The code is unchanged, and the privacy page names these requests.
