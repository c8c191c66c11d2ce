/** What favours a tile, in words for developers. The event path neither calls it nor records anything for it. */

import { type Pool, findRow, getDisplay } from "./candidates.js";
import type { Tile } from "./feed.js";
import { type History, MIN_ANCHOR_STRENGTH, findAnchors } from "../model/history.js";
import { findRelatives } from "../model/retrieval.js";

export function explainTile(tile: Tile, pool: Pool, history: History): string[] {
  const row = findRow(pool, tile.itemId) ?? -1;
  const interests = history.interests.filter(({ strength }) => strength >= MIN_ANCHOR_STRENGTH).reverse();
  const findMatch = (name: "category" | "brand") =>
    interests.find(({ item }) => item[name] !== 0 && item[name] === tile.item[name]);
  const matches = {
    "Related to": findAnchors(history.interests).find(({ item }) =>
      findRelatives(pool, item).relatedSlots.includes(row),
    ),
    "Same category as": findMatch("category"),
    "Same brand as": findMatch("brand"),
  };
  const reasons = tile.label ? [`Placed by a campaign with the label "${tile.label}"`] : [];
  if (!tile.isReranked) return [...reasons, "In server order, because the device is not re-ranking"];
  for (const [relation, event] of Object.entries(matches)) {
    if (!event) continue;
    const eventRow = pool.columns.itemNumber.findIndex(
      (number, each) =>
        number === event.item.itemNumber && pool.columns.identifierCode[each] === event.item.identifierCode,
    );
    const name = eventRow < 0 ? "an item outside the library" : `"${getDisplay(pool, eventRow).title}"`;
    reasons.push(`${relation} the ${event.kind} on ${name}`);
  }
  const slateIndex = pool.slateRows.indexOf(row);
  if (slateIndex >= 0)
    reasons.push(`Number ${slateIndex + 1} of ${pool.slateRows.length} in the server's slate`);
  else reasons.push(tile.isInLibrary ? "In the region's library" : "From a product page or an earlier slate");
  if (tile.canShowImage || tile.preview) reasons.push("Has a picture");
  return reasons;
}
