# An upload left while the consent switch showed off

The storefront kept consent in three places: the checkbox, `localStorage` and the device. They diverged in four ways, each reproduced in Chromium.

| Trigger | Cause | Fix |
|---|---|---|
| The switch changes while the page opens | The page read it before `Device.open`, and listened only after the photo store had opened | It applies the stored value right after `Device.open` |
| A tab withdraws, and never opens its device | Other tabs redrew the switch, and relied on that tab's commit | Every tab applies the stored value on a `storage` event |
| Back without the back/forward cache | The browser restored the checkboxes after the script had set them | `autocomplete="off"`, and no code reads a checkbox's state |
| Back from that cache | Chromium delivered the `storage` events after the restore, but they only redrew the switch | It applies the stored values and checks the identity on `pageshow`, before the session starts |

Applying only the latest value is not enough: off and on again while the device opens kept the queued upload, which a withdrawal must delete.
The React Native provider had this fault too, and now applies every change in order. The storefront marks each grant until a device has erased what
precedes it. A mark on each withdrawal was rejected, because a withdrawal must not need a write that a full storage can refuse.

`useDevice()?.reset()` did nothing while the provider opened, so a logout could keep the history. `useReset()` waits for the device.

The tests in `tests/demo/test_storefront_state.py` hold an IndexedDB transaction instead of slowing the CPU, so the window stays open until they close it.

## Related faults of the storefront

- Only the tab whose sync gets an outcome receives its event. The storefront shares the text through `localStorage`. An event in every tab was
  rejected, because an app that counts outcomes would count each several times.
- `navigator.onLine` is false on a machine with only loopback, where the demo works. It no longer blocks a request.
- A Tab on the last tile adds a row. Adding one on focus was rejected, because a click focuses before its tap is recorded. The feed then has no
  end for the keyboard, so Escape leaves it.
