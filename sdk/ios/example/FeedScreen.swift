// A complete feed in SwiftUI. The app opens one device: `Device.open(DeviceOptions(gateways: gateways, token: token))`.
import SplitRank
import SwiftUI

private struct CellsKey: PreferenceKey {
  static let defaultValue: [Cell] = []
  static func reduce(value: inout [Cell], nextValue: () -> [Cell]) { value += nextValue() }
}

/// Keep `feed`, from `device.openFeed()`, in the app's model.
struct FeedScreen: View {
  let device: Device
  let feed: Feed
  let openProduct: (String) -> Void
  @State private var tiles: [Tile] = []

  var body: some View {
    GeometryReader { viewport in
      ScrollView {
        LazyVGrid(columns: [GridItem(), GridItem()]) {
          ForEach(tiles) { tile in
            TileView(device: device, tile: tile).onTapGesture {
              feed.recordTap(tile)
              openProduct(tile.itemId)
            }
          }
        }
      }
      .coordinateSpace(name: "feed")
      .onPreferenceChange(CellsKey.self) { feed.recordLayout($0, viewportHeight: viewport.size.height) }
    }
    .onAppear { feed.setFocused(true) }
    .onDisappear { feed.setFocused(false) }
    .task { for await list in feed.tiles { tiles = list } }
  }
}

private struct TileView: View {
  let device: Device
  let tile: Tile
  @State private var picture: UIImage?

  var body: some View {
    VStack {
      Image(uiImage: picture ?? UIImage()).resizable().scaledToFit().frame(height: 220)
      Text([tile.label, tile.title, "\(tile.price) \(tile.currency)"].filter { !$0.isEmpty }.joined(separator: "\n"))
    }
    .background(
      GeometryReader { geometry in
        let frame = geometry.frame(in: .named("feed"))
        Color.clear.preference(key: CellsKey.self, value: [Cell(key: tile.key, top: frame.minY, height: frame.height)])
      }
    )
    .task(id: tile) { picture = (try? await device.readPicture(tile)).flatMap(UIImage.init(data:)) }
  }
}
