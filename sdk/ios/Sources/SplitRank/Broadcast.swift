import Foundation

private let bufferSize = 1024

/// Sends each value to any number of streams. With `replayedValue`, a stream starts with the latest, and skips older ones.
final class Broadcast<Value: Sendable>: @unchecked Sendable {
  private let lock = NSLock()
  private var replayedValue: Value?
  private var streams: [UUID: AsyncStream<Value>.Continuation]? = [:]  // Nil after `finish`.

  init(replayedValue: Value? = nil) { self.replayedValue = replayedValue }

  func createStream() -> AsyncStream<Value> {
    lock.withLock {
      AsyncStream(bufferingPolicy: .bufferingNewest(replayedValue == nil ? bufferSize : 1)) { stream in
        guard streams != nil else { return stream.finish() }
        let id = UUID()
        streams?[id] = stream
        if let replayedValue { stream.yield(replayedValue) }
        // A cancellation holds its task's lock, which `send` may be waiting for.
        stream.onTermination = { [weak self] _ in DispatchQueue.global().async { [self] in self?.removeStream(id) } }
      }
    }
  }

  func send(_ value: Value) {
    lock.withLock {
      if replayedValue != nil { replayedValue = value }
      streams?.values.forEach { $0.yield(value) }
    }
  }

  func finish() {
    lock.withLock {
      streams?.values.forEach { $0.finish() }
      streams = nil
    }
  }

  private func removeStream(_ id: UUID) { lock.withLock { streams?[id] = nil } }
}
