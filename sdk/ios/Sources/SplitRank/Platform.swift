import Foundation

public struct AppState: Codable, Sendable {
  public var isInForeground: Bool
  /// Any text that differs between networks, or empty while offline. It stays on the device.
  public var networkName: String
  public var isMetered: Bool

  public init(isInForeground: Bool, networkName: String, isMetered: Bool) {
    (self.isInForeground, self.networkName, self.isMetered) = (isInForeground, networkName, isMetered)
  }
}

/// What the operating system supplies. On iOS, `Device.open(_:)` has one.
public protocol Platform: Sendable {
  /// Backups must leave it out.
  var dataDirectory: URL { get }
  /// It changes with each boot. Empty if the system withholds it.
  var bootId: String { get }
  /// The current state, and then each change.
  var appStates: AsyncStream<AppState> { get }
  /// Return the seconds since boot, including sleep.
  func getUptime() -> Double
}
