# Native hosts around one core

A shop of this size has native apps. A port to Kotlin and Swift would put the protocol, the privacy rules and the storage format in four languages, so both hosts run the TypeScript SDK.
Android has no engine that an app can embed, so it gets QuickJS, as bytecode. iOS has JavaScriptCore, without a JIT inside an app.

Google's and Apple's SDKs were not available, so each choice also favoured code that Linux can run unchanged.

## Storage

| Option | Assessment |
|---|---|
| The platform's SQLite, as in React Native | Android's binding runs only on Android, so the tests of kills and full disks would have covered a JDBC substitute. The recovery from corruption would exist twice |
| SQLite linked into the JNI library | Not built. It would about double the 0.8 MB of QuickJS, against a limit of 2 MB |
| A redo journal in Kotlin and SQLite in Swift, as in the prototype | Two formats, and the journal writes each value twice |
| **Four file operations in the host, and a manifest in the core** | Chosen. One format and one recovery, and the shipped code is the tested code |

Values of over 4 KiB are files that are never changed, and smaller ones are inside the manifest, whose rename is the commit. A seeded test fails each step and drops unsynchronized names.
It also covers the case that is easy to miss: after a failed synchronization of the directory, either manifest may last, so the cleanup must keep the files of both.

Photos use 16 such tables, because each photo rewrites its manifest. They are not in the cache directory: a system that evicted files by use would make the next download reveal which tiles appeared.
Unlike SQLite's `secure_delete`, deleting a file overwrites nothing. Neither erases flash memory, so both rely on the phone's encryption.

## HTTP

The prototype's `HttpURLConnection` sends the cookies of any `CookieHandler` that the app has installed, and has no switch for one connection. OkHttp has none by default.
Invalidating a `URLSession` crashed Linux's Foundation in a test (`_MultiHandle deallocated with non-zero retain count`), so the process keeps one session.

## Lists

The first interface had three calls, for visible tiles, scrolling and appending. Each app would have had to compute visibility and the lookahead, and to filter layouts that move nothing, which would restart a dwell.
One call with the cells' positions moved all three into the core.

## Randomness

QuickJS seeds `Math.random` with the time. The SDK's random delays hide its work from a server that times connections, so the core draws them from the system's generator.

## First figures

`python -m benchmarks.device_native`, one run each on a host with a load average of 45 on 32 cores, with a full library from 30,000 items and no campaigns. An event includes both thread switches.

| | Median | p99 | First tile | Added memory | Added size |
|---|--:|--:|--:|--:|--:|
| Kotlin and QuickJS | 3.6 ms | 5.7 ms | 247 ms | 78 MB | 1.2 MB for one ABI, without OkHttp and coroutines |
| Swift and JavaScriptCore | 3.4 ms | 8.1 ms | 163 ms | 39 MB | Not measured |
| Target | | 1.5 ms | 100 ms | 40 MB | 2 MB |

The JVM's figures include its class loading, its compiler and the growth of its heap. [Compiled loops](native-kernels.md) came later.
