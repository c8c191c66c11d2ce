import Foundation

/// Where the tile with `key` is, in points from the top of the list's viewport.
public struct Cell: Codable, Equatable, Sendable {
  public let key: String
  public let top, height: Double

  public init(key: String, top: Double, height: Double) { (self.key, self.top, self.height) = (key, top, height) }
}

/// One list on the screen. It keeps its tiles current, and turns the list's scrolling into skips and dwells.
/// Releasing it closes it.
public final class Feed: Sendable {
  private struct Splice: Decodable {
    let start, end: Int
    let tiles: [Tile]
  }

  private let host: Host
  private let id = Int.random(in: 1..<1 << 50)
  private let lists = Broadcast<[Tile]>(replayedValue: [])

  init(host: Host, columnCount: Int, surface: Surface?) {
    self.host = host
    var tiles: [Tile] = []
    host.setSpliceListener(id) { [lists] json in
      let splice: Splice = try parseJson(json)
      tiles.replaceSubrange(splice.start..<splice.end, with: splice.tiles)
      lists.send(tiles)
    }
    host.post("openFeed", id, columnCount, surface)
  }

  deinit {
    host.post("closeFeed", id)
    host.setSpliceListener(id, nil)
    lists.finish()
  }

  /// The current list, and then each change. It starts with two rows. A tile never moves: it is replaced when it
  /// changes, and removed when it is unavailable.
  public var tiles: AsyncStream<[Tile]> { lists.createStream() }

  /// Call it whenever the list is laid out or scrolls, with its tiles on the screen. It appends rows as they are needed.
  public func recordLayout(_ cells: [Cell], viewportHeight: Double) {
    host.post("callFeed", id, "recordLayout", cells, viewportHeight)
  }

  public func recordTap(_ tile: Tile) { host.post("callFeed", id, "recordTap", tile.key) }

  /// Remove the item's tiles, and leave it out of later ones.
  public func hideTile(_ tile: Tile) { host.post("callFeed", id, "hideItem", tile.itemId) }

  /// Pass false while another screen covers the list, so that this time is no dwell.
  public func setFocused(_ isFocused: Bool) { host.post("callFeed", id, "setFocused", isFocused) }

  /// Replace all tiles, as for a pull to refresh.
  public func restart() { host.post("callFeed", id, "restart") }
}
