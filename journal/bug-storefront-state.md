# The storefront kept a previous shopper's data, and lost the home feed

An independent test of the storefront found these. `tests/demo/test_storefront_phone.py` shows each.

| Symptom | Cause | Fix |
|---|---|---|
| After "New device", the last upload's result stayed in `localStorage` | Tabs used that key as a message | They use a `BroadcastChannel`. A new device removes every key except the tunnel's |
| Offline, "New device" erased nothing | It waited for the next token, so that the feed would not go blank | It withdraws consent, calls `reset()` and clears the panel at once, in every tab. The library stays, no request leaves, and the device is replaced when the server answers |
| Each return from a department discarded the home tiles, until none were left | One list served both, and the session never repeats a tile | The home feed keeps its own list, elements and scroll position |
| On a phone, lists were clipped, and the menu was narrow, unsorted and had "Tees" and "tees". A photo covered the tap's outline | Styles, and a set of exact names | Lists wrap, the menu has its own row and is collated, and the outline lies above the photo |

The cost: whatever the next shopper does while still offline is erased too, when the device is replaced.
