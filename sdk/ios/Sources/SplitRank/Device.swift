import Foundation

/// One app installation. Keep one for the life of the process. Calls take effect in their order, on a queue of the
/// device's own, so none blocks its caller.
public final class Device: Sendable {
  private let host: Host
  private let stateTask: Task<Void, Never>

  private init(host: Host, stateTask: Task<Void, Never>) { (self.host, self.stateTask) = (host, stateTask) }

  /// Load the stored model and items. It needs no network.
  public static func open(_ options: DeviceOptions, platform: Platform) async throws -> Device {
    try await open(options, platform: platform, scriptUrl: nil)
  }

  /// The script at `scriptUrl` replaces the core, and has further functions for `callScript`.
  @_spi(Testing) public static func open(_ options: DeviceOptions, platform: Platform, scriptUrl: URL?) async throws -> Device {
    let host = Host(platform: platform, scriptUrl: scriptUrl ?? Bundle.module.url(forResource: "core", withExtension: "js")!)
    var options = options
    options.bootId = platform.bootId
    let states = platform.appStates
    do {
      var iterator = states.makeAsyncIterator()
      try await host.invoke("open", options, iterator.next())
    } catch {
      await host.close()
      throw error
    }
    return Device(host: host, stateTask: Task { for await state in states { host.post("setAppState", state) } })
  }

  /// Each access starts a stream of the later events.
  public var events: AsyncStream<DeviceEvent> { host.events.createStream() }

  /// Open the home feed or `surface`. From then on, the device has a session while the app is in the foreground.
  public func openFeed(columnCount: Int = 2, surface: Surface? = nil) -> Feed {
    Feed(host: host, columnCount: columnCount, surface: surface)
  }

  /// For an app that uses `getNextTiles` without `openFeed`: call it when the feed first appears.
  public func enableSessions() { host.post("enableSessions") }

  public func getStatus() async throws -> DeviceStatus { try await host.query("getStatus") }

  /// Return true once the device holds items, or false after `timeout`.
  public func waitForSlate(timeout: Duration) async throws -> Bool {
    try await host.query("waitForSlate", timeout / .milliseconds(1))
  }

  /// Return the best `count` tiles not yet returned in this session.
  public func getNextTiles(_ count: Int) async throws -> [Tile] { try await host.query("getNextTiles", count) }

  /// Return `items`, such as search results, in the shopper's order. With `orderWeight` 0, their given order has no effect.
  public func rankItems<T>(_ items: [T], orderWeight: Double? = nil, describeItem: (T) -> GivenItem) async throws -> [T] {
    let options = orderWeight.map { ["orderWeight": $0] } ?? [:]
    let indexes: [Int] = try await host.query("rankItems", items.map(describeItem), options)
    return indexes.map { items[$0] }
  }

  /// Return up to `count` alternatives to `item`. It records no view.
  public func getSimilarTiles(_ item: GivenItem, count: Int = 10) async throws -> [Tile] {
    try await host.query("getSimilarTiles", item, count)
  }

  /// Return up to `count` items of other categories that go with `items`, such as those of a cart.
  public func getComplementaryTiles(_ items: [GivenItem], count: Int = 10) async throws -> [Tile] {
    try await host.query("getComplementaryTiles", items, count)
  }

  /// Return `tile` with its current price and text, or nil if it must no longer be shown.
  public func refreshTile(_ tile: Tile) async throws -> Tile? { try await host.query("refreshTile", tile.handle) }

  /// Return the encoded photo if the device holds it, or else the preview, or nil. It makes no request.
  public func readPicture(_ tile: Tile) async throws -> Data? { try await host.invoke("readPicture", tile.handle) as? Data }

  /// For development: list what favours `tile`. It reveals behaviour, so never send it.
  public func explainTile(_ tile: Tile) async throws -> [String] { try await host.query("explainTile", tile.handle) }

  public func recordTap(_ tile: Tile) { host.post("recordTap", tile.handle) }

  public func recordSkip(_ tile: Tile) { host.post("recordSkip", tile.handle) }

  public func recordDwell(_ tile: Tile, for dwell: Duration) {
    host.post("recordDwell", tile.handle, dwell / .milliseconds(1))
  }

  public func recordView(_ item: GivenItem) { host.post("recordView", item.itemId, item) }

  public func recordSearchClick(_ item: GivenItem) { host.post("recordSearchClick", item.itemId, item) }

  public func recordCartAddition(_ item: GivenItem) { host.post("recordCartAddition", item.itemId, item) }

  public func recordOrder(_ itemId: String) { host.post("recordOrder", itemId) }

  public func hideItem(_ itemId: String) { host.post("hideItem", itemId) }

  public func unhideItem(_ itemId: String) { host.post("unhideItem", itemId) }

  /// On a product page, pass the JSON list of related items as the shop's backend got it.
  public func setRelatedItems(json: String) { host.post("setRelatedItems", json) }

  /// Read it after each `DeviceEvent.install`, and fetch a slate if it `needsRenewal`.
  public func getPersonalSlateStatus() async throws -> PersonalSlateStatus { try await host.query("getPersonalSlateStatus") }

  /// Pass the text from the shop's backend. Return false, and ignore it, unless it was fetched with the current cursor.
  @discardableResult public func setPersonalSlate(_ slate: String) async throws -> Bool {
    try await host.query("setPersonalSlate", slate)
  }

  /// Sync once outside a session, for example from a periodic job. Never call it because of an event.
  public func requestSync() { host.post("requestSync") }

  /// Withdrawal deletes queued uploads. Events from before a grant are never trained on.
  public func setConsent(_ hasConsent: Bool) async throws { try await host.invoke("setConsent", hasConsent) }

  /// Call it at logout, and then `setToken`. It erases behaviour and queued uploads, or throws.
  public func reset() async throws { try await host.invoke("reset") }

  /// A token of another identity also has the effect of `reset`.
  public func setToken(_ token: String) async throws { try await host.invoke("setToken", token) }

  /// End the session and finish pending writes. Queued uploads stay in storage. A second call does nothing.
  public func close() async throws {
    guard !stateTask.isCancelled else { return }
    stateTask.cancel()
    let result = await Task { _ = try await host.invoke("close") }.result
    await host.close()
    try result.get()
  }

  /// Return the function's result as JSON.
  @_spi(Testing) public func callScript(_ functionName: String, _ value: String) async throws -> String {
    try await host.invoke(functionName, value) as! String
  }
}
