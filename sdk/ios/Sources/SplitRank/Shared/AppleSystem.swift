#if canImport(Darwin)
  import Foundation
  import Network

  private let backgroundSeconds = 10.0

  enum AppleSystem {
    /// Return a directory that backups leave out.
    static func createNoBackupDirectory() throws -> URL {
      var url = URL.applicationSupportDirectory.appendingPathComponent("SplitRank")
      var values = URLResourceValues()
      values.isExcludedFromBackup = true
      try FileManager.default.createDirectory(at: url, withIntermediateDirectories: true)
      try url.setResourceValues(values)
      return url
    }

    /// Return the seconds since boot, including sleep.
    static func getUptime() -> Double { Double(clock_gettime_nsec_np(CLOCK_MONOTONIC)) / 1e9 }

    static func getBootId() -> String {
      var value = [CChar](repeating: 0, count: 64)
      var size = value.count - 1
      return sysctlbyname("kern.bootsessionuuid", &value, &size, nil, 0) == 0 ? String(cString: value) : ""
    }

    static func isMetered(_ path: NWPath) -> Bool {
      path.status != .satisfied || path.isExpensive || path.isConstrained
    }

    /// Call it as the app enters the background, so that the device can train, commit and send its upload.
    static func delaySuspension() {
      let expiration = DispatchSemaphore(value: 0)
      ProcessInfo.processInfo.performExpiringActivity(withReason: "SplitRank upload") { isExpired in
        if isExpired { expiration.signal() } else { _ = expiration.wait(timeout: .now() + backgroundSeconds) }
      }
    }
  }
#endif
