#if canImport(UIKit)
  import Network
  import UIKit

  private struct IosPlatform: Platform {
    let dataDirectory: URL
    let bootId = AppleSystem.getBootId()

    var appStates: AsyncStream<AppState> {
      AsyncStream { states in
        let monitor = NWPathMonitor()
        // Everything runs on the main queue. "Inactive" counts as the foreground, because a tap can cause it.
        @Sendable func yieldState(isInForeground: Bool? = nil) {
          let path = monitor.currentPath
          let isVisible = MainActor.assumeIsolated { UIApplication.shared.applicationState != .background }
          let networkName = path.status == .satisfied ? "\(path.availableInterfaces) \(path.gateways)" : ""
          states.yield(
            AppState(
              isInForeground: isInForeground ?? isVisible, networkName: networkName,
              isMetered: AppleSystem.isMetered(path)))
        }
        // `applicationState` is still `.background` as the app enters the foreground, so a path's update can undo that.
        let changes = [
          UIApplication.willEnterForegroundNotification: true, UIApplication.didBecomeActiveNotification: true,
          UIApplication.didEnterBackgroundNotification: false,
        ]
        let observers = changes.map { name, isInForeground in
          NotificationCenter.default.addObserver(forName: name, object: nil, queue: .main) { _ in
            if !isInForeground { AppleSystem.delaySuspension() }
            yieldState(isInForeground: isInForeground)
          }
        }
        monitor.pathUpdateHandler = { _ in yieldState() }
        monitor.start(queue: .main)
        states.onTermination = { _ in
          monitor.cancel()
          observers.forEach { NotificationCenter.default.removeObserver($0) }
        }
      }
    }

    func getUptime() -> Double { AppleSystem.getUptime() }
  }

  extension Device {
    /// Open the app's device, whose sessions follow the lifecycle of the app.
    public static func open(_ options: DeviceOptions) async throws -> Device {
      try await open(options, platform: IosPlatform(dataDirectory: AppleSystem.createNoBackupDirectory()))
    }
  }
#endif
