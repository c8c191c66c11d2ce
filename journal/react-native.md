# The React Native package

An app needed about 150 lines for storage, pictures and sessions, and each part had a privacy rule. The example now has 40.
The choices below come from reading each library's source, because no phone, Android SDK or Xcode was available.

| Need | Option | Finding | Chosen |
|---|---|---|---|
| UDP | `react-native-udp` 4.1.7 | It has no `codegenConfig`, so it is a module of the old architecture | No |
| | An Expo module | Three socket functions. The Kotlin sockets import nothing from Android, so a JVM runs them | Yes |
| AES-GCM | `expo-crypto` 57 | Only `aesEncryptAsync` and `aesDecryptAsync`, and the protocol code is synchronous | No |
| | The Expo module | More Swift that nothing here can compile | No |
| | `@noble/ciphers` | In Hermes 0.12, decrypting 1,156 bytes took 0.45 to 0.7 ms on an overloaded host. Its table lookups are not constant-time, but it holds only tickets' keys | Yes |
| Metered networks | NetInfo 12.0.1 | By default it polls a Google URL, its configuration is global, and on iOS only cellular is expensive | No |
| | `expo-network`, and one native call | The operating system's own answer covers hotspots and Low Data Mode | Yes |
| Records | `expo-sqlite` in its default directory | No call excludes that directory from backups, so the module supplies another | With the module |
| Photos | `expo-image`'s cache | It evicts by use and fetches on a miss, and both reveal which tiles appeared | No |
| | A file each | The operating system may delete single files, possibly by use | No |
| | One SQLite file, displayed as data URLs | It is evicted whole, and a data URL cannot cause a request | Yes |

A session follows the app's foreground state, not the feed's visibility. Otherwise the end of syncs, and the upload, would give
the time of each tap that opens a product page. The cost is a sync each minute while the shopper is on other screens.

The list first appended rows in `onEndReached`. In Chromium it then stayed at four tiles, too few to scroll, so the hook
compares the heights itself.

The example uses Expo 57 because Expo 58 needs Node 22, and the SDK supports Node 20.
