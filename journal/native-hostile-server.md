# The native hosts against a hostile server

The [independent check](independent-check.md) needs cursors, receipts and payloads, which the hosts' public interfaces omit. A port of its app to Kotlin and Swift would have exposed them in two more languages.
Instead, the hosts' test drivers open a device on a script that adds the TypeScript app's commands to the core. Sessions follow the app's state, and the files, sockets, ciphers and kernels are the hosts' own.
The script starts no download of a photo. Tiles and events do not pass through the Kotlin and Swift records, which `tests/native` covers.

    make android-check-builds ios-check-builds
    python -m benchmarks.independent_check --hosts android ios
    python -m benchmarks.independent_check.hostile_server --sdks android ios

One run on three nodes with two faults had no violation, and 18 and 17 outcomes in the two apps. The hostile server ran every scenario and attack with one pair.

| Finding | Cause | Change |
|---|---|---|
| Kotlin read 33 and 50 MB of one response, and Swift 67 | The core stops at 4 MiB, and closes after a random delay. The hosts' threads read on meanwhile, into memory | The core passes the limit. Kotlin now takes 7 to 8 MB, with the sockets' buffers |
| Swift on Linux still read 16 to 400 MB from a server on loopback | Foundation's `cancel` blocked for up to 0.6 s, while 15,000 chunks queued for the delegate. It appears to wait until libcurl has emptied the socket | Cancelling at the limit did not fix it. Apple's `URLSession` is another implementation, and was not tested. [Linux now uses libcurl](bug-swift-reads-oversized-response.md) |
| Swift on Linux could crash if such a response ends while it is being cancelled | A fatal error in Foundation's `TaskRegistry`. With responses of 64 MB, 3 of about 18 processes stopped answering, and one was seen to crash so. Cancelling at the limit probably makes that more likely | The same. Apple's Foundation has no such class |
| Swift's headers had a different order in each process | A dictionary's order | The host sets them sorted. Linux's Foundation has a dictionary of its own, so the driver also gets `SWIFT_DETERMINISTIC_HASHING`, and the check cannot verify this fix |
| Some devices sent one upload more | A host uploads in the background, so the last session's upload raced with the end of the run. Each idle device agreed with its active partner | For hosts, the trace ends with the last session |

**The checks of times are not settled.** They need five pairs, and the ten processes shared two overloaded cores. A host has no clock of CPU time, so in "skewed costs" Kotlin's longest call took 50 to 140 ms of elapsed time.
In Swift, an idle device synced again while its active partner was still browsing. Both probably follow from the overload, but need a run with a core for each process. "Compact changes" had no such violation in Swift.

Gradle never ran, because no Maven repository was available.
