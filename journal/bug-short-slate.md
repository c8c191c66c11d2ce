# A slate was nearly empty after most best sellers had gone

**Found by** a model-run review of release 0.3.0, whose manual promised 300 items on one page and allowed fewer on another.

**Symptom.** A device with fewer than eight blocks, such as one without a budget for packs, had 37 items after 1,000 best sellers of 10,000 items sold out,
and 2 after 1,500. It stayed so until the new items' details arrived. Release 0.3.0 gave the same counts, and after a stock-out it never sent other items.

**Cause.** Offers empty a reassigned slot at once, and its row follows later. A slate names only slots of the first blocks.

**Fix.** If a compact response would leave its slate with under 300 items although the plan has them, it starts a new library. New devices also
stop getting cached blocks from before such a change. Sending only the slate's rows was rejected on paper: the gateway cannot record that, so it would repeat them in every sync.

**Cost.** One response of 30 to 60 KB over HTTPS for each such device, which then downloads its other blocks again. A larger library pays that only if it lacks nearly all of the
items in the blocks that its slate uses, or if a region with under 300 available items gets more new ones than a response holds.

**Regression.** A model-run review found that the first fix made a device download its library for ever, until the gateway refused it. A pack sets the details back to its checkpoint.
If that had under 300 available items, and the later rows exceeded one response, the slate was short, so the response discarded the library and listed the same packs.
Only an assignment that the device has not yet seen now starts a new library (`test_fill_ends_although_its_packs_lack_a_slate`). Every response raises the cursor past all
assignments, so no second refill can follow without another change. `test_device_refills_at_most_once_and_converges_after_any_change_of_stock` checks that with random catalogs.

**Second fix.** In that case the slate stayed short until the rows arrived: 280 tiles for five syncs, with 260 available items and 60 new ones with long URLs. An independent model-run test of the clients found a worse case
without packs. An import replaced 600 of 1,000 items, a device synced once, and the other 400 sold out. Both SDKs then had 147, 220 and 294 tiles, because that sync had passed the assignments without their rows.
If a slate is short and no refill is due, the response now has up to 256 KB of rows. Rows only advance the cursor, so this cannot loop. That run now has 600 tiles at once.
It costs one HTTPS response in place of several datagram exchanges with the same rows. The tests are `test_slate_stays_full_while_a_device_applies_older_packs` and
`test_slate_stays_full_if_the_held_items_sell_out_before_the_new_ones_arrive`.

| Rejected on paper | Why |
|---|---|
| Withhold such packs | Nothing advances the checkpoint of a quiet shop, so its devices would keep four blocks |
| Also refill after each new offer that shortens the slate | In a busy shop every sync has new offers, so the loop with the packs would return |

**Third fix.** That left a slate short if its missing rows exceeded 256 KB, such as 600 items with 1,800 random characters in their URLs, or on an overloaded gateway.
The limit was kept because a larger response delays its recalls on a slow link. But a new library, which the first fix sends, is larger still, and an overloaded gateway sends that too.
The response now has exactly the rows up to the slate's 300th item, instead of 256 KB of any rows. They wait for neither a pack, nor an overload, nor hidden blocks, whose offers then
all come at once. For 600 new items under overload, that is 300 rows.

A random test of that fix (`test_slate_is_full_after_every_sync_while_new_items_replace_the_available_ones`) failed in 3 of 60 seeds, with 87 to 283 items. The gateway had assumed that a device
holds every item that was assigned before its position in the details. But a change of an item moves its row forward, so the position can pass the assignment without the row.

| Option | Result |
|---|---|
| Count every item with a later row as missing | Rejected on paper: an import that changes all brands would send every device 300 rows at once, although it holds the items |
| Record in the continuation the last revision at which no row was missing (`filled_lag`) | Chosen. It costs a lagging device one byte, and sometimes a supplementary group. No seed of 130 fails |

**Limit.** A response has at most 4 MiB, so the rows stop at 3.5 MB. A planned library has at most 2.71 MB, so only items that have grown since their planning can exceed that.

**Test.** `test_slate_is_full_after_most_best_sellers_have_gone` and `test_new_device_gets_a_full_slate_just_after_most_best_sellers_have_gone`.

## A title's age

Release 0.3.0 also said that each write "reaches a device at its next sync", while its page on packs said that details take several. The first sentence never held for
titles, images and new items. The manual now keeps it for prices and availability. These are the syncs over UDP until a device with 10,000 items had every new title,
in one process, without the early listing of packs:

| New titles | 0.3.0 | Now | 0.3.0, without packs | Now, without packs |
|---|---|---|---|---|
| 100 | 1 | 1 | 1 | 1 |
| 1,000 | 8 | 8 | 8 | 8 |
| 4,000 | 4 | 4 | [Never](bug-details-wait-for-pack.md) | 31 |
| 10,000 | 4 | 4 | Never | 76 |

It cannot hold for every write. A thousand random titles take about 80 KB, and an exchange of datagrams carries about 10 KB. A response without a limit was
[tried](bug-moved-item-loses-tile.md): every device then downloads the whole change within one sync interval, which is the surge that packs prevent. Even over HTTPS, a response
is limited to 4 MiB, and a write is not.
