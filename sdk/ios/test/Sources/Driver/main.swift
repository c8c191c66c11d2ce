// An app on Linux for tests/native, whose fixtures/native_app.py describes the commands. Usage: Driver DATA_DIRECTORY [SCRIPT]
import Foundation
@_spi(Testing) import SplitRank

usesUrlSession = ProcessInfo.processInfo.environment["USES_URL_SESSION"] == "1"

struct LinuxPlatform: Platform {
  let dataDirectory = URL(fileURLWithPath: CommandLine.arguments[1])
  let bootId = "boot"
  let appStates: AsyncStream<AppState>

  func getUptime() -> Double { ProcessInfo.processInfo.systemUptime }
}

struct SurfaceFields: Decodable {
  let name, maxPrice: String
  let categories: [String]
}

struct Command: Decodable {
  let id: Int
  let name: String
  var options: DeviceOptions?
  var state: AppState?
  var tile: Int?
  var count: Int?
  var text: String?
  var function: String?
  var cells: [Cell]?
  var flag: Bool?
  var items: [GivenItem]?
  var surface: SurfaceFields?
}

func formatJson(_ value: some Encodable) -> String { String(decoding: try! JSONEncoder().encode(value), as: UTF8.self) }

func writeLine(_ line: String) { FileHandle.standardOutput.write(Data("\(line)\n".utf8)) }

@MainActor final class App {
  private var device: Device!
  private var feed: Feed?
  private var state: AppState?
  private var stateSinks: [AsyncStream<AppState>.Continuation] = []
  private var tiles: [Tile] = []

  /// Return the result as JSON.
  func runCommand(_ command: Command) async throws -> String {
    var tile: Tile { tiles[command.tile!] }
    switch command.name {
    case "open":
      let scriptUrl = CommandLine.arguments.dropFirst(2).first.map { URL(fileURLWithPath: $0) }
      let opened = try await Device.open(command.options!, platform: createPlatform(), scriptUrl: scriptUrl)
      let events = opened.events
      Task { for await event in events { writeLine(#"{"event":\#(formatJson("\(event)"))}"#) } }
      device = opened
    case "callScript": return try await device.callScript(command.function!, command.text!)
    case "setAppState":
      state = command.state
      stateSinks.forEach { $0.yield(command.state!) }
    case "enableSessions": device.enableSessions()
    case "getStatus": return try await formatJson(device.getStatus())
    case "waitForSlate": return try await formatJson(device.waitForSlate(timeout: .milliseconds(command.count!)))
    case "getNextTiles": return try await addTiles(device.getNextTiles(command.count!))
    case "refreshTile": return try await addTiles([device.refreshTile(tile)].compactMap { $0 })
    case "readPicture": return try await formatJson(device.readPicture(tile))
    case "explainTile": return try await formatJson(device.explainTile(tile))
    case "recordTap": device.recordTap(tile)
    case "recordSkip": device.recordSkip(tile)
    case "recordDwell": device.recordDwell(tile, for: .milliseconds(command.count!))
    case "recordView": device.recordView(command.items![0])
    case "recordSearchClick": device.recordSearchClick(command.items![0])
    case "recordCartAddition": device.recordCartAddition(command.items![0])
    case "rankItems": return try await formatJson(device.rankItems(command.items!, orderWeight: 0) { $0 }.map(\.itemId))
    case "getSimilarTiles": return try await addTiles(device.getSimilarTiles(command.items![0], count: command.count!))
    case "getComplementaryTiles":
      return try await addTiles(device.getComplementaryTiles(command.items!, count: command.count!))
    case "recordOrder": device.recordOrder(command.text!)
    case "hideItem": device.hideItem(command.text!)
    case "unhideItem": device.unhideItem(command.text!)
    case "setRelatedItems": device.setRelatedItems(json: command.text!)
    case "getPersonalSlateStatus": return try await formatJson(device.getPersonalSlateStatus())
    case "setPersonalSlate": return try await formatJson(device.setPersonalSlate(command.text!))
    case "requestSync": device.requestSync()
    case "setConsent": try await device.setConsent(command.flag!)
    case "reset": try await device.reset()
    case "setToken": try await device.setToken(command.text!)
    case "close": try await device.close()
    case "timeEvents": return try await formatJson(timeEvents(command.count!))
    case "openFeed":
      let surface = command.surface.map { Surface($0.name, categories: $0.categories, maxPrice: $0.maxPrice) }
      feed = device.openFeed(columnCount: command.count!, surface: surface)
      let lists = feed!.tiles
      Task { for await list in lists { writeLine(#"{"feed":\#(addTiles(list))}"#) } }
    case "recordLayout": feed!.recordLayout(command.cells!, viewportHeight: Double(command.count!))
    case "recordFeedTap": feed!.recordTap(tile)
    case "hideTile": feed!.hideTile(tile)
    case "setFocused": feed!.setFocused(command.flag!)
    case "restart": feed!.restart()
    case "closeFeed": feed = nil
    default: fatalError("unknown command \(command.name)")
    }
    return "null"
  }

  private func createPlatform() -> LinuxPlatform {
    let (states, sink) = AsyncStream.makeStream(of: AppState.self)
    if let state { sink.yield(state) }
    stateSinks.append(sink)
    return LinuxPlatform(appStates: states)
  }

  private func addTiles(_ added: [Tile]) -> String {
    let elements = added.enumerated().map { #"{"index":\#(tiles.count + $0),\#(formatJson($1).dropFirst())"# }
    tiles += added
    return "[\(elements.joined(separator: ","))]"
  }

  /// Return the milliseconds from each event to the next two tiles: elapsed, and of CPU in the whole process.
  private func timeEvents(_ eventCount: Int) async throws -> [[Double]] {
    var (latest, durationsMs) = (try await device.getNextTiles(2), [[Double]]())
    for index in 0..<eventCount {
      try await Task.sleep(for: .milliseconds(16))
      let (startCpuTime, startTime) = (clock(), ContinuousClock.now)
      if index % 11 == 10 { device.recordTap(latest[0]) } else {
        device.recordDwell(latest[0], for: .milliseconds(index % 8 == 3 ? 6000 : 700))
      }
      latest = try await device.getNextTiles(2)
      durationsMs.append([(.now - startTime) / .milliseconds(1), Double(clock() - startCpuTime) / 1000])
    }
    return durationsMs
  }
}

let (lines, lineSink) = AsyncStream.makeStream(of: String.self)
Thread.detachNewThread {
  while let line = readLine() { lineSink.yield(line) }
  exit(0)
}
let app = App()
for await line in lines {
  let command = try JSONDecoder().decode(Command.self, from: Data(line.utf8))
  Task {
    do { writeLine(#"{"id":\#(command.id),"result":\#(try await app.runCommand(command))}"#) } catch {
      writeLine(#"{"id":\#(command.id),"error":\#(formatJson("\(error)"))}"#)
    }
  }
}
