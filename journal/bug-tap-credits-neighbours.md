# A tap counted as interest in its neighbours

- **Found by** an independent test of the storefront on a phone.
- **Symptom.** A rest of 4 s on the first screen, and then a tap on a jacket, also gave a dwell to the sneaker beside it. Near the top of the feed, a rest credited only the first row.
- **Cause.** `pointerdown` moved the focus to the touched tile, which reported the row's rest before the click could narrow it. The assumed gaze moved from the top to the middle over half a screen of scrolling.
- **Fix.** A finger or pen no longer changes the focus. The click, the scrolling or the end of a long press decides who gets the rest. A mouse's first event on a touch screen narrows the rest too. After any scrolling, the middle row gets the dwell. Before it, the first row does. In both cases, the other rows down to the middle get half.
- **Elsewhere.** React Native and both native hosts use `ListTracker`, which gets no event before `recordTap`, so only the second rule changed there. An app whose press animation moves a cell's frame would still end the rest early; that was not tried.
- **Cost.** A rest of 3 s or more on the first screen credits two rows instead of one. A hovering pen no longer selects a tile.
- **Tests.** `tests/demo/test_storefront_phone.py` and `sdk/typescript/test/visibility.test.ts`.
