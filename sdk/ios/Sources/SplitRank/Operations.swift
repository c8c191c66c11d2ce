import Foundation

#if canImport(FoundationNetworking)
  import FoundationNetworking
#endif

/// The timers, files, sockets and ciphers that the core asks for. Use it only on `coreQueue`, on which it also calls
/// `deliverMessage`. docs/contributor/native-hosts.md lists the operations.
final class Operations: @unchecked Sendable {
  private let platform: Platform
  private let coreQueue: DispatchQueue
  private let deliverMessage: (Double, [Any?]) -> Void
  private let directory: DataDirectory
  private let fileQueue = DispatchQueue(label: "splitrank.files", qos: .userInitiated)
  private var cancellers: [Double: () -> Void] = [:]
  private var sockets: [Double: UdpSocket] = [:]

  init(platform: Platform, coreQueue: DispatchQueue, deliverMessage: @escaping (Double, [Any?]) -> Void) throws {
    (self.platform, self.coreQueue, self.deliverMessage) = (platform, coreQueue, deliverMessage)
    directory = try DataDirectory(root: platform.dataDirectory)
  }

  func runOperation(_ values: [Any?]) throws -> Any? {
    func getText(_ index: Int) -> String { values[index] as! String }
    func getData(_ index: Int) -> Data { values[index] as! Data }
    func getNumber(_ index: Int) -> Double { values[index] as! Double }
    switch getText(0) {
    case "getUptime": return platform.getUptime()
    case "drawBytes": return drawBytes(count: Int(getNumber(1)))
    case "encrypt": return AesGcm.encrypt(getData(1), getData(2), getData(3), getData(4))
    case "decrypt": return AesGcm.decrypt(getData(1), getData(2), getData(3), getData(4))
    case "encodeText": return Data(getText(1).utf8)
    case "decodeText": return String(decoding: getData(1), as: UTF8.self)
    case "hasMarker": return directory.hasMarker(getText(1)) ? 1.0 : 0.0
    case "setMarker": directory.setMarker(getText(1), isSet: getNumber(2) != 0)
    case "cancel": cancellers.removeValue(forKey: getNumber(1))?()
    case "sendDatagram": sockets[getNumber(1)]?.sendDatagram(getData(2))
    case "setTimer": setTimer(getNumber(1), delayMs: getNumber(2))
    case "openSocket": openSocket(getNumber(1), host: getText(2), port: Int(getNumber(3)))
    case "fetch":
      let id = getNumber(1)
      guard let url = URL(string: getText(2)) else {
        sendMessage(id, ["error", "invalid URL \(getText(2))"])
        break
      }
      var request = URLRequest(url: url, timeoutInterval: 3600)  // The core has the timeouts.
      (request.httpMethod, request.httpBody) = (getText(3), values[5] as? Data)
      // A dictionary's order depends on its address, and so on earlier allocations.
      for (name, value) in try (parseJson(getText(4)) as [String: String]).sorted(by: <) {
        request.setValue(value, forHTTPHeaderField: name)
      }
      cancellers[id] = requestSender.sendRequest(request, followsRedirects: getNumber(6) != 0, maxBytes: Int(getNumber(7))) {
        self.sendMessage(id, $0)
      }
    default:
      let (name, id, directoryName) = (getText(0), getNumber(1), getText(2))
      fileQueue.async { [self] in
        do { sendMessage(id, try ["done"] + runFileOperation(name, directoryName, Array(values[3...]))) } catch {
          sendMessage(id, ["error", "\(error)"])
        }
      }
    }
    return nil
  }

  func close() {
    cancellers.values.forEach { $0() }
    cancellers = [:]
    fileQueue.sync { directory.close() }
  }

  /// The system's generator is cryptographically secure.
  private func drawBytes(count: Int) -> Data {
    (0...count / 8).map { _ in UInt64.random(in: 0...UInt64.max) }.withUnsafeBytes { Data($0.prefix(count)) }
  }

  private func setTimer(_ id: Double, delayMs: Double) {
    let timer = DispatchSource.makeTimerSource(flags: .strict, queue: coreQueue)
    timer.setEventHandler { self.finishMessage(id, ["done"]) }
    timer.schedule(deadline: .now() + delayMs / 1000)
    timer.resume()
    cancellers[id] = timer.cancel
  }

  private func openSocket(_ id: Double, host: String, port: Int) {
    sockets[id] = UdpSocket(
      host: host, port: port, onDatagram: { self.sendMessage(id, ["datagram", $0]) },
      onError: { self.sendMessage(id, ["error", $0]) })
    cancellers[id] = { self.sockets.removeValue(forKey: id)?.closeSocket() }
  }

  private func runFileOperation(_ name: String, _ directoryName: String, _ values: [Any?]) throws -> [Any?] {
    switch name {
    case "listFiles": return directory.listFiles(directoryName)
    case "readFiles": return try values.map { try directory.readFile(directoryName, $0 as! String) }
    case "deleteFiles": directory.deleteFiles(directoryName, values as! [String])
    case "writeFiles":
      let contents = stride(from: 0, to: values.count, by: 2).map { (values[$0] as! String, values[$0 + 1] as! Data) }
      try directory.writeFiles(directoryName, contents)
    default: throw SplitRankError(message: "unknown operation \(name)")
    }
    return []
  }

  /// Any queue may call it.
  private func sendMessage(_ id: Double, _ message: [Any?]) { coreQueue.async { self.finishMessage(id, message) } }

  private func finishMessage(_ id: Double, _ message: [Any?]) {
    if ["done", "error"].contains(message[0] as! String) { cancellers.removeValue(forKey: id)?() }
    deliverMessage(id, message)
  }
}
