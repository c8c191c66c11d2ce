# Displayed tiles kept an ended sale, a withdrawn label or an unconfirmed price

An independent model-run test of the clients found that `TileList` showed a sale price for 36 s after its end, because it checked
once a minute. Reading showed that `refresh_tile` never changed a label, and measured a price's age only by later syncs.

Fix: The list compares its tiles' sale times with the clock every second. `refresh_tile` takes the label from the running
campaigns, and measures the age on the clock too. A later independent model-run test found that a tile kept its label if the device no longer
held its item. No running campaign has such an item, so that label is now empty.

Tests: `feed.test.ts`, `test_tile_loses_the_label_of_a_withdrawn_campaign` and `test_tile_whose_item_is_not_held_expires_offline`.
