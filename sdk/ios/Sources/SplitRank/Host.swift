import Foundation

func formatJson(_ value: some Encodable) throws -> String { String(decoding: try JSONEncoder().encode(value), as: UTF8.self) }

func parseJson<T: Decodable>(_ text: String) throws -> T { try JSONDecoder().decode(T.self, from: Data(text.utf8)) }

/// Runs the core on a queue of its own, and passes calls and results between it and the app.
final class Host: @unchecked Sendable {
  typealias Argument = any Encodable & Sendable

  let events = Broadcast<DeviceEvent>()
  private let coreQueue = DispatchQueue(label: "splitrank.core", qos: .userInitiated)

  // Only `coreQueue` accesses these.
  private var operations: Operations?
  private var engine = Result<Engine, Error>.failure(SplitRankError(message: "the device is closed"))
  private var results: [Double: CheckedContinuation<Any?, Error>] = [:]
  private var spliceListeners: [Int: (String) throws -> Void] = [:]
  private var lastCallId = 0.0

  init(platform: Platform, scriptUrl: URL) {
    coreQueue.async { [self] in
      engine = Result {
        operations = try Operations(platform: platform, coreQueue: coreQueue, deliverMessage: deliverMessage)
        return try Engine(script: String(contentsOf: scriptUrl, encoding: .utf8), onCall: answerCore)
      }
    }
  }

  /// Return the method's bytes, or else its result as JSON.
  @discardableResult func invoke(_ methodName: String, _ values: Argument...) async throws -> Any? {
    try await awaitResult(methodName, values)
  }

  func query<T: Decodable>(_ methodName: String, _ values: Argument...) async throws -> T {
    try parseJson(await awaitResult(methodName, values) as! String)
  }

  /// Like `invoke`, without a result. A failure becomes an event.
  func post(_ methodName: String, _ values: Argument...) {
    coreQueue.async { [self] in
      do { try callMethod(0, methodName, values) } catch { events.send(.failure(message: "\(error)")) }
    }
  }

  func setSpliceListener(_ feedId: Int, _ listener: ((String) throws -> Void)?) {
    coreQueue.async { self.spliceListeners[feedId] = listener }
  }

  func close() async {
    await withCheckedContinuation { completion in
      coreQueue.async { [self] in
        let error = SplitRankError(message: "the device is closed")
        results.values.forEach { $0.resume(throwing: error) }
        operations?.close()
        events.finish()
        (engine, operations, results) = (.failure(error), nil, [:])
        completion.resume()
      }
    }
  }

  private func awaitResult(_ methodName: String, _ values: [Argument]) async throws -> Any? {
    try await withCheckedThrowingContinuation { result in
      coreQueue.async { [self] in
        lastCallId += 1
        results[lastCallId] = result
        do { try callMethod(lastCallId, methodName, values) } catch {
          results.removeValue(forKey: lastCallId)?.resume(throwing: error)
        }
      }
    }
  }

  private func callMethod(_ callId: Double, _ methodName: String, _ values: [Argument]) throws {
    let json = "[" + (try values.map { try formatJson($0) }).joined(separator: ",") + "]"
    try engine.get().callCore([callId, "invoke", methodName, json])
  }

  private func deliverMessage(_ id: Double, _ message: [Any?]) {
    do { try engine.get().callCore([id] + message) } catch { events.send(.failure(message: "\(error)")) }
  }

  private func answerCore(_ values: [Any?]) throws -> Any? {
    switch values[0] as! String {
    case "resolveCall": results.removeValue(forKey: values[1] as! Double)?.resume(returning: values[2])
    case "rejectCall":
      results.removeValue(forKey: values[1] as! Double)?.resume(throwing: SplitRankError(message: values[2] as! String))
    case "emitEvent": events.send(try parseJson(values[1] as! String))
    case "spliceFeed": try spliceListeners[Int(values[1] as! Double)]?(values[2] as! String)
    case "log": print("SplitRank:", values[1] as! String)
    default: return try operations?.runOperation(values)
    }
    return nil
  }
}
