# What the device stores, and when it takes effect

## The problem

Four promises meet in the device's storage. A version that has ranked once must survive a crash. An upload must be
durable before it is sent, or a crash trains the same session again under a new identifier. The budget must survive a
restore. And no write may sit between an event and the next order: one SQLite commit with its fsyncs measured 6 ms, against
a 1 ms target.

## Decisions

**Commit, then activate, with immutable state.** The protocol client builds a new `Cache`, commits it, and hands it to the feed
in one assignment. The feed has its own lock and never sees storage. The alternative, activating at once and writing dirty keys
later, needs no second thread, but a crash between the two lowers the version. The price of the chosen order: with a full disk,
the device installs nothing and ranks its old pool. A test fails every commit of a two-session script in turn, before and after it
applies.

**Training examples are never stored.** The starting design stored them, kept them out of backups and trained at a background
opportunity. Training measured 1.2 ms (105 ms in throttled Chromium), so it runs when the session ends, and only the upload waits.
That removes examples from backups, from crash recovery and from feature space changes. It costs the upload of a session whose app
is killed, and a deferred upload has the older base version.

**Detecting a restore.** A backup holds an old budget.

| Option | Result |
|---|---|
| Treat the budget as spent at every start | Safe, but a phone app restarts for most sessions, so it would hardly upload |
| Record the file's inode | Misses a restore in place |
| A marker file outside the backup | Misses a restore in place, where the marker survives |
| **The budget itself in a second file, outside the backup** | In place: the true budget survives. On a new phone: records without a budget mean "spent" |

SQLite commits attached files atomically only with a rollback journal, so WAL is not used. Two phones that run from one backup
each have a budget, and a copy that includes the budget file cannot be detected locally.

**A stored slate is the response body.** It already has checksums and the tag, so there is no second format, and the simulator's
storage and pool share one object: 39 KiB for a protocol client with three 10 KB slates. Later removals and prices are an overlay
for each slate, limited to its own items, because an item may be evicted from an old slate and return changed in a new one.

**Consent is the app's setting.** If the SDK stored it, a kill just after a withdrawal would restart with consent and send the queue.

## Send times

Three side channels turned up in review, none in message content:

1. An upload sent "right after the sync" leaves when installing ends, and installing scans the displayed set.
2. A sync for a session that starts just after another waits for training.
3. The idle connection was closed as soon as nothing was planned, which is when training ends. This one was found last.

All three now wait for the end of a fixed quiet period. What remains is scheduling jitter from sharing a CPU with the app.

## Event to new order

| Step | Median | p99 |
|---|--:|--:|
| Every feature of 900 candidates against 80 events, then the dot product | 0.76 ms | 1.27 ms |
| Weights folded into one coefficient for each event first, with the fourth-power kernel on the newest interest only | 0.24 ms | 0.52 ms |

The arithmetic left is about 100,000 multiply-adds, some 10 µs. The rest is the fixed cost of numpy calls, and was left alone
once p99 was half the target.

Display fields were first inflated for each tile, to keep installs cheap. Groups then grew to 172 items, which put a whole group's
inflation on the event path, so it moved to the install. That made an install take 5.8 ms; reusing the two older slates brought it to 2.3 ms.

## Fuzzing

Random damage only ever tests the CRC, so the fuzzers repair it after mutating. At 25 times the usual number of inputs they found one
defect: a stored event with a huge strength made scores infinite. Such a history is now ignored.
