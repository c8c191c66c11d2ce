# Side channels of the TypeScript SDK

## Training time

JavaScript trains on the thread that reads responses and closes connections. In Chromium, version 0.1.0 paused for 2 ms after
a session without taps and for 106 ms after one with 33. A server that streamed a response saw that pause as a full TCP window.

| Option | Result |
|---|---|
| Limit the response to 1 MiB | Needed, but not enough: the time at which the connection closes shows the same pause. |
| Abort requests before training | Not built. Node serves idle connections on the same thread, and so does the rest of the app. |
| Train in a worker | Not built. React Native has none. |
| Short slices between timers | Not built. A session ends when the app is hidden, where timers slow down or stop, and the number of slices would have to be padded too. |
| **One pause of a fixed length** | 200 ms with and without taps, in Node and Chromium. Training stops taking lists after 100 ms, and the thread then spins. |

The cost is 200 ms of CPU twice a day, while the feed is hidden. The randomizer's guarantee holds for any delta, so stopping
early is safe. If a phone is so slow that one list and the solver take over 100 ms, the pause is 400 ms, which is visible.

A page can also end a session while it is visible. It then pauses ten times for 40 ms, and starts no step in the second half of a
pause. A step is one retrieval, a third of a list's features, one row of the curvature or one codeword. The margin for a step falls
from 100 to 20 ms, and the CPU time doubles. Hidden and closing pages, Node and an app in the background keep the single pause.

The first test of those pauses advanced its clock only when the SDK read it, so no step could overrun. `test/training-time.test.ts` instead
counts each function call and loop iteration. One such operation takes 140 to 210 ns in Hermes on a loaded server core, and the test
allows 600. It gave these limits, as the time for an operation at which a full session first changed the pauses:

| Upload | Limit in ns | Change |
|---|---|---|
| A delta at epsilon 8 | Under 200 | The codebook took 540,000 operations, and its quantiles were one step, whose slice depended on the session. It is now generated before the fixed time. |
| The same, after that change | Under 600 | A list's curvature ran to its end after the time had expired. An unfinished list is now dropped, and the test passes. |
| A Gaussian delta, before both changes | 700 | |
| A comparison or a trial, in slices | 930 | |

## Install time

The app's work runs between the slices of an install. To cover it, the next request waited for eight times the slices' duration. That
amplified the signal: the independent check separated five idle from five active devices completely, by 1,110 to 1,209 ms against
1,055 to 1,072 ms between a response and the next sync.

| Option | Result |
|---|---|
| A wait in proportion to the number of steps | Not built. A server chooses the content, and so how long a step takes. |
| **Intervals start at the response, and a request that falls due waits for the next of 0.5, 2, 8 and 32 s** | The request times are equal after commits of 20 and 150 ms, and of 2.5 and 3.5 s. A server still learns whether an install crossed a limit. |

Python does the same from 0.25 s on, where a fill shares the GIL with the app.

What remains is the app's own thread: a request can start a few milliseconds late while it ranks or draws tiles.

## Why two timing signals remain

A model-run review asked for another attempt at them. [The training pause](bug-training-pause-on-slow-phones.md) is fixed, because a slow phone can leave out its events.
These attempts at the other two failed:

| Attempt | Result |
|---|---|
| Hold requests for 8 s after every install, instead of 0.5 s | Commits of 20 and 600 ms gave equal times, but those of 20 ms and 9 s did not. Two tests of `packs.test.ts` failed, because each step of a fill waited 8 s |
| Start due requests at the beginning of `getNextTiles` | The sync still did not reach the server during ranking, because `fetch` needs the event loop |
| Also hand the request to a worker | The handover was 1 to 2 ms late on an idle thread, and 4 to 10 ms late between rankings of 128 tiles, in three runs each on a shared core. React Native has no workers |

Padding hides work only if its fixed duration exceeds that work. The server chooses an install's size, and the app runs between its slices, so the server can move its duration
next to any limit. An install cannot be left out, because it carries recalls. Rounding up limits the signal to a few values.

Ranking could be padded, but the pause itself shows when the shopper scrolled, and the app's drawing follows on the same thread. Hiding that needs either
pauses at all times, or the network on a processor that the app does not use. The SDK controls neither the app's drawing nor the scheduler.

Neither has a fix inside the SDK, so the threat model lists both as visible. Two tests show them, and are expected to fail: "a sync reaches the server while the app ranks tiles" in `network.test.ts`, and "requests have the same times if the
app's work lengthens an install beyond 0.5 s" in `app.test.ts`.

## Storage

The history was in the install's commit, and its integers had variable lengths, so a nearly full storage revealed which item
was tapped. It now has one size and its own commit. Padding with zeros is not enough where a storage compresses, so the record
is masked with a pseudorandom stream. The mask is no encryption; its seed is in the record.

## Tabs

An exclusive Web Lock around each commit is the obvious design, but acquiring it needs a callback, which a closing tab never
runs, and a suspended holder blocks every other tab. A commit instead adds the next sequence number to an object store, and
IndexedDB aborts it if another tab has taken that number. The tab then loads the changed records and prepares the commit again.
The history got [its own sequence numbers](bug-tabs-overwrite-history.md) later.

## Decompression

fflate 0.8 keeps decoding a DEFLATE block after its output buffer is full, so 1 MiB of input could cost 1 GiB of work. pako
stops at the end of the buffer. The bundle grew from 22.7 to 35.4 KB gzipped with all the changes here.
